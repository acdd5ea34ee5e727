//! A fleet that is set up from a fleet file, as on separate machines.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use keelbox_fleet::{Cluster, Ports};
use redis::Commands;

use crate::harness::{Fleet, KEELBOX, Ran, Started, eventually, keelbox, login};

const SMALLEST: &str = "\
[[replica]]
name = \"ledger-0\"
address = \"10.0.0.1\"

[[host]]
name = \"host-0\"
address = \"host-0.example.com\"
";

#[test]
fn a_new_fleet_gets_a_group_for_each_36_hosts_and_keeps_its_groups_as_it_grows() {
    let dir = tempfile::tempdir().unwrap();
    let init = |hosts: usize, flags: &str| {
        let more = (1..hosts).map(|it| format!("[[host]]\nname = 'h{it}'\naddress = 'h{it}.example.com'\n"));
        fs::write(dir.path().join("f.toml"), SMALLEST.to_owned() + &more.collect::<String>()).unwrap();
        Ran::of(&mut keelbox(dir.path(), &format!("init f.toml {flags}")))
    };
    for (hosts, groups) in [(1, 4), (144, 4), (145, 5), (300, 9)] {
        assert_eq!(init(hosts, "--check").json()["ledger_groups"], groups);
    }
    for hosts in [1, 145] {
        init(hosts, "--out out").ok();
        assert!(
            fs::read_to_string(dir.path().join("out/authority.toml")).unwrap().contains("ledger_groups = 4")
        );
    }
}

#[test]
fn a_mistake_in_a_file_is_named_with_its_line() {
    let dir = tempfile::tempdir().unwrap();
    let check = |text: &[u8], line: &str| {
        fs::write(dir.path().join("f.toml"), text).unwrap();
        Ran::of(&mut keelbox(dir.path(), line))
    };
    let init = |text: &str| check(text.as_bytes(), "init f.toml --check");
    let clean = init(SMALLEST).json();
    assert_eq!((&clean["copies"], &clean["host"][0]["ports"]["records"]), (&1.into(), &6379.into()));
    assert_eq!(init(&format!("\u{feff}{}", SMALLEST.replace('\n', "\r\n"))).json(), clean);
    for (text, cause) in [
        (format!("copies = 2\n{SMALLEST}"), "f.toml:1: in this fleet, copies must be from 1 to 1"),
        (format!("{SMALLEST}adress = 1"), "f.toml:8: unknown key `adress`"),
        (format!("copies = '1'\n{SMALLEST}"), "f.toml:1: found the text \"1\", expected a whole number"),
        (format!("copies = three\n{SMALLEST}"), "f.toml:1: expected text in quotes, or a number"),
        (
            format!("{SMALLEST}ports.files = 70000"),
            "found the number `70000`, expected a port from 1 to 65535",
        ),
        (SMALLEST.replace("[[host]]", "[host]"), "found one table, expected a list"),
        (SMALLEST.replace("\"10.0.0.1\"", "10.0.0.1"), "f.toml:3: expected text in quotes"),
        (String::new(), "f.toml:1: a fleet needs at least one [[replica]]"),
        (format!("{SMALLEST}ports.redis = 1"), "f.toml:8: unknown port \"redis\""),
        (format!("{SMALLEST}ports.files = 6379"), "f.toml:6: host-0.example.com:6379 is used twice"),
        (format!("{SMALLEST}disk = \"data\""), "f.toml:8: disk must be an absolute path"),
        (SMALLEST.replace("\"host-0\"", "\"ledger-0\""), "f.toml:6: the name ledger-0 is used twice"),
        (SMALLEST.replace("\"host-0\"", "\"../x\""), "f.toml:6: a host name is"),
        (
            SMALLEST.replace(".0.1", ".0.1:7400"),
            "f.toml:3: \"10.0.0.1:7400\" is not a DNS name or IP address",
        ),
        (SMALLEST.replace("10.0.0.1", "0.0.0.0"), "f.toml:3: nobody can reach 0.0.0.0"),
        (
            format!("{SMALLEST}disk = '/var/lib/keelbox/ledger-0/'")
                .replace("host-0.example.com", "10.0.0.1"),
            "f.toml:6: /var/lib/keelbox/ledger-0 on 10.0.0.1 is used twice",
        ),
        (
            format!("{SMALLEST}disk = '/mnt/nvme '"),
            "f.toml:8: \"/mnt/nvme \" has a control character, or a space",
        ),
        (format!("{SMALLEST}disk = '/mnt/nvme /keelbox'"), "or a space at an end of a name"),
        (
            format!("{SMALLEST}memory = 4"),
            "f.toml:8: memory: invalid value '4' for '--memory <SIZE>': 4 needs a unit",
        ),
        (
            format!("{SMALLEST}memory = '1GiB'\ncache = '1GiB'"),
            "f.toml:8: memory: the memory must be at least",
        ),
        (format!("{SMALLEST}verify = 'all'"), "[possible values: root, full]"),
        (format!("{SMALLEST}threads = true"), "f.toml:8: expected text in quotes, a whole number"),
        (
            format!("{SMALLEST}anchor_retention = '2h'"),
            "f.toml:8: anchor_retention: a host has no such setting",
        ),
        (SMALLEST.replace("\n\n", "\nanchor_retention = '30M'\n"), "M could be minutes or months"),
        (
            format!("{SMALLEST}[[replica]]\nname = 'b'\naddress = 'b'"),
            "f.toml:9: a ledger of two replicas stops",
        ),
        (format!("copies =\u{a0}1\n{SMALLEST}"), "the line has U+00A0 in place of a plain space"),
        (SMALLEST.replace("\"host-0\"", "“host-0”"), "the line has U+201C in place of a plain quote"),
    ] {
        init(&text).fails_with(cause);
    }
    let replica = |number| format!("[[replica]]\nname = 'ledger-{number}'\naddress = '10.0.1.{number}'\n");
    init(&format!("ledger_group_size = 33\n{SMALLEST}{}", String::from_iter((1..33).map(replica))))
        .fails_with("f.toml:1: in this fleet, ledger_group_size must be from 1 to 32");
    check(b"\n# caf\xe9\n", "init f.toml --check").fails_with("f.toml:2: this is not UTF-8");
    check(b"version = 1\ncredential = \"00\"\n", "--config f.toml status")
        .fails_with("f.toml:2: this key is damaged");
}

#[test]
fn a_cluster_file_may_be_saved_on_windows() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let text = r#"{"ca": "/ca.pem", "admin_config": "admin.toml", "ledger": [], "hosts": [], "tenants": []}"#;
    fs::write(&file, format!("\u{feff}{text}\r\n")).unwrap();
    assert_eq!(Cluster::read(file.path()).unwrap().ca, Path::new("/ca.pem"));
    let wide: Vec<_> = format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    fs::write(&file, wide).unwrap();
    assert!(Cluster::read(file.path()).unwrap_err().to_string().ends_with("save the file as UTF-8"));
}

#[test]
fn another_fleets_authority_replaces_no_bundle() {
    let dir = tempfile::tempdir().unwrap();
    let init = |text: &str, out: &str| {
        fs::write(dir.path().join("f.toml"), text).unwrap();
        Ran::of(&mut keelbox(dir.path(), &format!("init f.toml --out {out}")))
    };
    init(SMALLEST, "live").ok();
    init(&SMALLEST.replace("10.0.0.1", "10.9.0.1"), "trial").ok();
    let bundle = || fs::read(dir.path().join("live/nodes/host-0/bundle")).unwrap();
    let before = bundle();
    fs::copy(dir.path().join("trial/authority.toml"), dir.path().join("live/authority.toml")).unwrap();
    init(SMALLEST, "live").fails_with("are of different fleets");
    assert_eq!(bundle(), before);
}

#[test]
fn only_a_fleet_that_cannot_have_data_is_to_be_formatted() {
    let dir = tempfile::tempdir().unwrap();
    let path = |file: &str| dir.path().join(file);
    let init = |out: &str| Ran::of(&mut keelbox(dir.path(), &format!("init f.toml --out {out}")));
    // A folder in a file's place stops the command there.
    let interrupt = |out: &str| {
        let obstacle = path(out).join("ca.pem");
        drop(fs::remove_file(&obstacle));
        fs::create_dir_all(&obstacle).unwrap();
        init(out).fails_with("cannot write");
        fs::remove_dir(&obstacle).unwrap();
    };
    let formats = |out: &str| {
        let said = init(out).ok();
        assert_ne!(said.contains("format-ledger"), said.contains("Format nothing"), "{said}");
        assert!(out != "empty" || said.contains("run this again with --new-ledger"), "{said}");
        assert!(out != "live" || !said.contains("rebuilding"), "{said}");
        said.contains("format-ledger")
    };
    fs::write(path("f.toml"), SMALLEST).unwrap();
    interrupt("live");
    fs::remove_dir_all(path("live/nodes")).unwrap();
    fs::copy(path("live/authority.toml"), path("early-backup")).unwrap();
    interrupt("live");
    assert!(formats("live"));

    interrupt("live");
    fs::remove_file(path("live/admin.toml")).unwrap();
    assert!(!formats("live"), "a later run was interrupted");

    // The backup is put into an empty folder, and into one where another fleet was begun.
    fs::create_dir(path("empty")).unwrap();
    interrupt("begun");
    for out in ["empty", "begun"] {
        fs::copy(path("early-backup"), path(out).join("authority.toml")).unwrap();
        assert!(!formats(out), "{out}");
    }
}

#[test]
fn a_unit_has_its_nodes_settings_and_loses_no_edit() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("out/nodes/host-0/keelbox-host-0.service");
    let unit = || fs::read_to_string(&path).unwrap();
    let init = |more: &str| {
        fs::write(dir.path().join("f.toml"), format!("{SMALLEST}{more}")).unwrap();
        Ran::of(&mut keelbox(dir.path(), "init f.toml --out out"))
    };
    init("").ok();
    assert!(
        unit().contains("\nRequiresMountsFor=/var/lib/keelbox/host-0\n") && !unit().contains("Capabilities")
    );

    // The last release's unit is brought up to date, though the fleet file is the same.
    let current = unit();
    let is_old =
        |line: &&str| !line.starts_with(['#']) && !line.contains("MountsFor") && !line.contains("Prevent");
    fs::write(&path, current.lines().filter(is_old).collect::<Vec<_>>().join("\n")).unwrap();
    assert!(init("").ok().starts_with("wrote out/nodes/host-0\n"));
    assert_eq!(unit(), current);

    // So is one that runs the whole program.
    assert!(current.contains("\nExecStart=/usr/local/bin/keelbox-enclave --bundle "));
    let lines = current.lines().filter(|line| !line.starts_with("ExecStartPre="));
    fs::write(&path, lines.collect::<Vec<_>>().join("\n").replace("keelbox-enclave", "keelbox enclave"))
        .unwrap();
    assert!(init("").ok().starts_with("wrote out/nodes/host-0\n"));
    assert_eq!(unit(), current);

    let edited = current.replace(" --peers", " --memory 2GiB --peers");
    fs::write(&path, &edited).unwrap();
    init("ports.files = 443").fails_with("was changed by hand, and this line would be lost:\n  ExecStart=");
    assert_eq!(unit(), edited);

    fs::remove_file(&path).unwrap();
    init("ports.files = 443\nmemory = '2GiB'\nthreads = 4\nvia = ['a=b:1', 'c=d:2']\ndisk = '/mnt/a $b 5%'")
        .ok();
    for expected in [
        " --memory 2GiB --threads 4 --via \"a=b:1\" --via \"c=d:2\"\n",
        " --disk \"/mnt/a $$b 5%%\" ",
        "\nRequiresMountsFor=\"/mnt/a $b 5%%\"\n",
        "\nAmbientCapabilities=CAP_NET_BIND_SERVICE\n",
    ] {
        assert!(unit().contains(expected), "{expected} is not in {}", unit());
    }
    Ran::of(&mut keelbox(dir.path(), "--config out status --timeout 1M")).exits(2);
}

/// Runs the `ExecStart` line of a node's unit, with its files where `init` left them.
pub fn start(dir: &Path, name: &str) -> Started {
    let unit = fs::read_to_string(dir.join(format!("out/nodes/{name}/keelbox-{name}.service"))).unwrap();
    let line = unit.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap();
    // Cargo builds only this package's program for its tests. The client tests run the other.
    let line = line.replace("keelbox-enclave", "keelbox enclave").replace("/usr/local/bin/keelbox", KEELBOX);
    let line = line.replace("/etc/keelbox", &dir.join("out/nodes").display().to_string());
    Started::new(&line.split(' ').map(String::from).collect::<Vec<_>>())
}

#[test]
fn a_fleet_from_a_file_serves_takes_a_new_host_and_moves_a_replica() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::new().unwrap());
    let (dir, mut text) = (dir.path(), "copies = 1\nledger_groups = 2\n".to_owned());
    let spare = ports.take().unwrap();
    let run = |line: &str| Ran::of(keelbox(dir, line).env("KEELBOX_CONFIG", "out/admin.toml"));
    let mut add = |table: &str, name: &str, names_of_ports: &[&str]| {
        // A replica that listens on its very address gets no `--advertise`, and must be found all the same.
        let address = if table == "replica" { "127.0.0.1" } else { "localhost" };
        text += &format!("[[{table}]]\nname = '{name}'\naddress = '{address}'\nlisten = '127.0.0.1'\n");
        text += &format!("disk = '{}'\n", dir.join(name).display());
        names_of_ports.iter().for_each(|port| text += &format!("ports.{port} = {}\n", ports.take().unwrap()));
        fs::write(dir.join("fleet.toml"), &text).unwrap();
    };
    let host_ports = ["peers", "metrics", "records", "files"];
    ["a", "b", "c"].iter().for_each(|name| add("replica", name, &host_ports[..2]));
    add("host", "first", &host_ports);
    run("init fleet.toml --out out").ok();
    let mode = |file: &str| fs::metadata(dir.join("out").join(file)).unwrap().mode() & 0o777;
    assert_eq!(["ca.pem", "admin.toml", "nodes/a/platform.key"].map(mode), [0o644, 0o600, 0o600]);
    run("--config out/authority.toml status").fails_with("Did you mean --config out/admin.toml?");

    let unformatted: Vec<_> = ["a", "b", "c"].iter().map(|name| start(dir, name)).collect();
    eventually("status says what was forgotten", || {
        run("status --config out --timeout 5s").ok().contains("run `keelbox format-ledger`").then_some(())
    });
    drop(unformatted);
    ["a", "b", "c"].iter().for_each(|name| fs::remove_dir_all(dir.join(name)).unwrap());
    let files =
        |name| format!("--bundle out/nodes/{name}/bundle --platform-key out/nodes/{name}/platform.key");
    for name in ["a", "b", "c"] {
        run(&format!("format-ledger {} --disk {name}", files(name))).ok();
    }
    run(&format!("format-ledger {} --disk a", files("a"))).fails_with("cannot format a");
    run(&format!("enclave {} --disk x --peers 127.0.0.1:0", files("a")))
        .fails_with("run it with `keelbox ledger`");
    let mut nodes: Vec<_> = ["a", "b", "c", "first"].iter().map(|name| start(dir, name)).collect();
    run("tenant create-many 2 --out load/cluster.json").ok();

    add("host", "second", &host_ports);
    assert!(run("init fleet.toml --out out").ok().starts_with("wrote out/nodes/second\n\n"));
    nodes.push(start(dir, "second"));
    run("tenant create-many 4 --out load/cluster.json").ok();
    let cluster = Cluster::read(&dir.join("load/cluster.json")).unwrap();
    let tenant = cluster.tenant("t00003").unwrap();
    assert_eq!(tenant.host, "second");
    let mut client = login(&cluster, "first", &tenant.name, &tenant.secret).unwrap();
    let () = client.set("k", "v").unwrap();

    // Replica `a` comes back empty and elsewhere. No other node is restarted or told.
    drop(nodes.remove(0));
    fs::remove_dir_all(dir.join("a")).unwrap();
    let old = format!("ports.peers = {}", cluster.ledger[0].address("peers").rsplit(':').next().unwrap());
    let moved =
        fs::read_to_string(dir.join("fleet.toml")).unwrap().replace(&old, &format!("ports.peers = {spare}"));
    fs::write(dir.join("fleet.toml"), moved).unwrap();
    run("init fleet.toml --out out").ok();
    nodes.push(start(dir, "a"));
    eventually("the replacement has caught up", || {
        run("status").ok().contains("2 groups have a leader\n").then_some(())
    });
    drop(nodes.remove(0));
    eventually("the tenant reads again", || client.get::<_, String>("k").ok().filter(|value| value == "v"));
    run("audit t00003").ok();

    add("replica", "d", &host_ports[..2]);
    run("init fleet.toml --out out").fails_with("cannot change");
}

#[test]
fn a_host_cannot_advertise_an_address_that_would_swell_every_head() {
    let mut fleet = Fleet::start(1, 1, 1);
    fleet.kill("host-0");
    let argv = &fleet.cluster.hosts[0].argv;
    Ran::of(keelbox(fleet.dir(), "").args(&argv[1..]).args(["--advertise", &"a".repeat(20_000)]))
        .fails_with("is over 260 bytes");
}
