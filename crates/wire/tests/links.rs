//! Links, calls and the accept loop, over loopback.

use std::{
    collections::BTreeMap,
    io::ErrorKind,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use keelbox_machine::{Machine, Stream};
use keelbox_seal::{Authority, Peer, Role};
use keelbox_wire::{Limits, Link, MAX_FRAME_BYTES, Node, Receiver, Services, accept_clients, rpc};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::Barrier,
};
use tokio_rustls::TlsConnector;

const PATIENCE: Duration = Duration::from_secs(30);

fn node(authority: &Authority, role: Role, name: &str, via: BTreeMap<String, String>) -> Node {
    let machine = Machine::os();
    Node::new(machine.clone(), &authority.identity(&machine, Peer::new(role, name)), via).unwrap()
}

/// A ledger named `server` that serves `services`, and an enclave named `client`.
struct Pair {
    authority: Authority,
    client: Node,
    server: Peer,
    address: String,
}

async fn pair(services: Services) -> Pair {
    let authority = Authority::generate(&Machine::os());
    let server = node(&authority, Role::Ledger, "server", BTreeMap::new());
    let listener = server.machine().net.listen("127.0.0.1:0").await.unwrap();
    let address = listener.address();
    tokio::spawn(server.serve(listener, services));
    let client = node(&authority, Role::Enclave, "client", BTreeMap::new());
    Pair { authority, client, server: server.peer().clone(), address }
}

fn who_am_i() -> Services {
    let mut services = Services::new();
    services.add("who", &[Role::Enclave], |peer, link| async move {
        let mut stream = link.into_stream();
        stream.write_all(peer.to_string().as_bytes()).await.unwrap();
        stream.shutdown().await.unwrap();
    });
    services
}

#[tokio::test]
async fn certificates_decide_who_talks_and_addresses_do_not() {
    let Pair { authority, client, server, address } = pair(who_am_i()).await;
    let refusal =
        async |node: &Node, peer: &Peer, service| node.connect(&address, peer, service).await.err().unwrap();

    refusal(&client, &Peer::new(Role::Ledger, "other"), "who").await;
    refusal(&client, &Peer::new(Role::Enclave, "server"), "who").await;
    let foreign = node(&Authority::generate(&Machine::os()), Role::Enclave, "client", BTreeMap::new());
    refusal(&foreign, &server, "who").await;
    assert_eq!(refusal(&client, &server, "nothing").await.kind(), ErrorKind::PermissionDenied);
    let auditor = node(&authority, Role::Auditor, "client", BTreeMap::new());
    assert!(refusal(&auditor, &server, "who").await.to_string().contains("the role auditor may not use it"));

    let redirected = node(&authority, Role::Enclave, "far", [("server".to_owned(), address.clone())].into());
    let mut heard = String::new();
    let link = redirected.connect("not dialled", &server, "who").await.unwrap();
    link.into_stream().read_to_string(&mut heard).await.unwrap();
    assert_eq!(heard, "enclave far");
}

#[tokio::test]
async fn a_client_without_a_certificate_of_the_fleet_is_not_served() {
    let Pair { authority, server, address, .. } = pair(who_am_i()).await;
    let machine = Machine::os();
    let mut forged = Authority::generate(&machine).identity(&machine, Peer::new(Role::Enclave, "client"));
    forged.ca = authority.identity(&machine, server.clone()).ca.clone();
    let forger = Node::new(machine, &forged, BTreeMap::new()).unwrap();
    assert!(forger.connect(&address, &server, "who").await.is_err());
}

#[tokio::test]
async fn frames_of_every_size_arrive_in_order_through_a_narrow_pipe() {
    let (near, far) = tokio::io::duplex(1000);
    let (mut sender, _) = Link::new(Box::new(near)).split::<Bytes, ()>();
    let (_, mut receiver) = Link::new(Box::new(far)).split::<(), Bytes>();
    let messages = [0, 1, 999, 5 << 20, 3].map(|len| Bytes::from(vec![len as u8; len]));
    let expected = messages.clone();
    tokio::spawn(async move {
        for message in &messages {
            sender.feed(message).unwrap();
        }
        assert!(sender.feed(&vec![0; MAX_FRAME_BYTES].into()).is_err());
        sender.flush().await.unwrap();
    });
    for message in expected {
        assert_eq!(receiver.recv().await.unwrap(), message);
    }
    assert_eq!(receiver.recv().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
}

#[tokio::test]
async fn oversized_and_padded_frames_are_errors() {
    for bytes in [&[0xff; 4][..], &[2, 0, 0, 0, 7, 7]] {
        let (mut near, far) = tokio::io::duplex(64);
        near.write_all(bytes).await.unwrap();
        let (_, mut receiver) = Link::new(Box::new(far)).split::<(), u8>();
        assert_eq!(receiver.recv().await.unwrap_err().kind(), ErrorKind::InvalidData);
    }
}

#[tokio::test]
async fn calls_arrive_in_order_and_run_at_once() {
    const CALLS: u64 = 500;
    let mut services = Services::new();
    services.add("count", &[Role::Enclave], |_, link| {
        let (mut seen, all_in) = (0_u64, Arc::new(Barrier::new(CALLS as usize)));
        rpc::serve(link, move |request: u64| {
            seen += 1;
            let all_in = all_in.clone();
            async move {
                all_in.wait().await;
                (request, seen)
            }
        })
    });
    let Pair { client, server, address, .. } = pair(services).await;
    let client = rpc::Client::<u64, (u64, u64)>::new(&client, &address, &server, "count");
    let calls: Vec<_> = (1..=CALLS).map(|number| (number, client.call(number, PATIENCE))).collect();
    for (number, call) in calls.into_iter().rev() {
        assert_eq!(call.await.unwrap(), (number, number));
    }
}

#[tokio::test]
async fn a_client_says_whether_a_call_was_sent_and_dials_again() {
    let mut services = Services::new();
    services.add("fragile", &[Role::Enclave], |_, link| async move {
        let (mut sender, mut receiver) = link.split::<Option<(u64, ())>, Option<(u64, String)>>();
        while let Ok(question) = receiver.recv().await {
            let Some((number, request)) = question else { continue };
            match request.as_str() {
                "close" => return,
                "hang" => std::future::pending().await,
                _ => sender.send(&Some((number, ()))).await.unwrap(),
            }
        }
    });
    let Pair { client: node, server, address, .. } = pair(services).await;
    let client = rpc::Client::<String, ()>::new(&node, &address, &server, "fragile");
    for fault in ["close", "hang"] {
        assert!(matches!(client.call(fault.into(), PATIENCE).await, Err(rpc::Error::Lost)));
        client.call("answer".into(), PATIENCE).await.unwrap();
    }
    assert!(matches!(client.call("hang".into(), Duration::ZERO).await, Err(rpc::Error::TimedOut)));
    let refused = rpc::Client::<String, ()>::new(&node, &address, &server, "absent");
    assert!(matches!(refused.call("answer".into(), PATIENCE).await, Err(rpc::Error::NotSent(_))));
}

#[tokio::test]
async fn the_oldest_stranger_makes_room_and_a_known_client_stays() {
    let machine = Machine::os();
    let authority = Authority::generate(&machine);
    let tls = authority.server_certificate(&["localhost".into()]).unwrap().tls_config().unwrap();
    let listener = machine.net.listen("127.0.0.1:0").await.unwrap();
    let address = listener.address();
    let limits = Limits { unauthenticated_connections: 2, ..Limits::default() };
    tokio::spawn(accept_clients(listener, tls, limits, |mut stream, admission| async move {
        while let Ok(byte) = stream.read_u8().await {
            if byte == b'A' {
                admission.authenticated();
            }
            stream.write_u8(byte).await.unwrap();
            stream.flush().await.unwrap();
        }
    }));
    let echoes = async |stream: &mut Stream, byte| {
        stream.write_u8(byte).await.is_ok() && stream.flush().await.is_ok() && stream.read_u8().await.is_ok()
    };
    let mut clients = Vec::new();
    for greeting in *b"A---" {
        let socket = machine.net.connect(&address).await.unwrap();
        let connector = TlsConnector::from(authority.client_tls_config());
        let mut client: Stream =
            Box::new(connector.connect("localhost".try_into().unwrap(), socket).await.unwrap());
        assert!(echoes(&mut client, greeting).await);
        clients.push(client);
    }
    for (client, stays) in clients.iter_mut().zip([true, false, true, true]) {
        assert_eq!(echoes(client, b'-').await, stays);
    }
}

#[tokio::test]
async fn an_auditor_gets_few_links_and_small_frames() {
    let mut services = Services::new();
    services.add("size", &[Role::Auditor], |_, link| rpc::serve(link, async |bytes: Bytes| bytes.len()));
    let Pair { authority, server, address, .. } = pair(services).await;
    let [greedy, other] =
        ["greedy", "other"].map(|name| node(&authority, Role::Auditor, name, BTreeMap::new()));
    let mut links = Vec::new();
    for _ in 0..64 {
        links.push(greedy.connect(&address, &server, "size").await.unwrap());
    }
    let refusal = greedy.connect(&address, &server, "size").await.err().unwrap();
    assert!(refusal.to_string().contains("at most 64 links"), "{refusal}");

    let client = rpc::Client::<Bytes, usize>::new(&other, &address, &server, "size");
    assert_eq!(client.call(vec![0; 500].into(), PATIENCE).await.unwrap(), 500);
    assert!(client.call(vec![0; 5000].into(), PATIENCE).await.is_err());
}

/// Asks `service` for far more replies of a megabyte than any room holds, on each of some links, and reads none.
/// Returns the links, and how many replies the server has made once it has stopped making them.
async fn ask_without_reading(role: Role, service: &str, links: usize) -> (Vec<Receiver<Answer>>, usize) {
    let (made, mut services) = (Arc::new(AtomicUsize::new(0)), Services::new());
    for (name, charge, at_once) in
        [("charged", (|_| 1 << 20) as fn(&()) -> usize, 1), ("uncharged", |_| 0, PAGES)]
    {
        let (made, all_in) = (made.clone(), Arc::new(Barrier::new(at_once as usize)));
        let page = move |()| {
            let (made, all_in) = (made.clone(), all_in.clone());
            async move {
                all_in.wait().await;
                made.fetch_add(1, Relaxed);
                Bytes::from_static(&[7; 1 << 20])
            }
        };
        services.add(name, &[role], move |_, link| rpc::serve_large(link, charge, page.clone()));
    }
    let Pair { authority, server, address, .. } = pair(services).await;
    let (caller, mut receivers) = (node(&authority, role, "caller", BTreeMap::new()), Vec::new());
    for _ in 0..links {
        let (mut sender, receiver) = caller.connect(&address, &server, service).await.unwrap().split();
        (0..PAGES).for_each(|number| sender.feed(&Some((number, ()))).unwrap());
        sender.flush().await.unwrap();
        receivers.push(receiver);
    }
    let mut before = 0;
    while before == 0 || before < made.load(Relaxed) {
        before = made.load(Relaxed);
        tokio::time::sleep(Duration::from_millis(300)).await;
    }
    (receivers, before)
}

type Answer = Option<(u64, Bytes)>;
const PAGES: u64 = 300;
/// More than a socket holds.
const SOCKET_PAGES: usize = 12;

async fn count_replies(receiver: &mut Receiver<Answer>) -> u64 {
    let mut count = 0;
    while count < PAGES
        && let Ok(answer) = receiver.recv().await
    {
        count += u64::from(answer.is_some());
    }
    count
}

#[tokio::test]
async fn a_caller_that_does_not_read_holds_only_its_room_and_later_gets_every_reply() {
    for (role, links, room) in [(Role::Enclave, 1, 32), (Role::Auditor, 3, 4)] {
        let (mut receivers, made) = ask_without_reading(role, "charged", links).await;
        assert!(made <= room + links * SOCKET_PAGES, "{made} replies were made for an {role}");
        assert_eq!(
            futures::future::join_all(receivers.iter_mut().map(count_replies)).await,
            vec![PAGES; links]
        );
    }
}

#[tokio::test]
async fn a_link_is_closed_if_replies_that_were_not_charged_for_pile_up() {
    let (mut receivers, _) = ask_without_reading(Role::Enclave, "uncharged", 1).await;
    assert!(count_replies(&mut receivers[0]).await <= SOCKET_PAGES as u64);
}

#[tokio::test]
async fn a_revoked_host_is_refused_in_both_directions_and_on_links_that_are_open() {
    let authority = Authority::generate(&Machine::os());
    let serve = async |name| {
        let (node, mut services) = (node(&authority, Role::Enclave, name, BTreeMap::new()), Services::new());
        services.add("echo", &[Role::Enclave], |_, link| rpc::serve(link, async |number: u8| number));
        let listener = node.machine().net.listen("127.0.0.1:0").await.unwrap();
        let address = listener.address();
        tokio::spawn(node.serve(listener, services));
        (node, address)
    };
    let (good, gone) = (serve("good").await, serve("gone").await);
    let calls = [(&good, &gone), (&gone, &good)]
        .map(|((from, _), (to, address))| rpc::Client::<u8, u8>::new(from, address, to.peer(), "echo"));
    for client in &calls {
        assert_eq!(client.call(7, PATIENCE).await.unwrap(), 7);
    }
    good.0.revoke("gone");
    for client in calls.iter().chain(&calls) {
        client.call(7, PATIENCE).await.unwrap_err();
    }
    assert_eq!(gone.0.refusals()[good.0.peer()], "the host is revoked");
}
