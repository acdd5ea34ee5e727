//! One enclave's link to this replica as a witness.

use std::{io, sync::Arc};

use keelbox_ledger_client::{
    LastAnchors,
    protocol::Write,
    witness_protocol::{MAX_CLAIMS, MAX_QUESTIONS, Question, Testified, WITNESS_KEEPALIVE},
};
use keelbox_seal::Peer;
use keelbox_wire::Link;
use tokio::{
    sync::mpsc,
    time::{Instant, timeout},
};

use super::{crowd, group::Group};

pub(super) async fn serve(group: Arc<Group>, peer: Peer, link: Link) -> io::Result<()> {
    let (mut sender, mut receiver) = link.split::<Testified, Question>();
    let (answers, mut answered) = mpsc::channel(MAX_QUESTIONS);
    let answering = async {
        while let Some(answer) = answered.recv().await {
            sender.feed(&answer)?;
            if answered.is_empty() {
                sender.flush().await?;
            }
        }
        Ok(())
    };
    let reading = async {
        let (mut last_anchors, mut counted) = (LastAnchors::default(), None);
        loop {
            let place = answers.clone().reserve_owned().await.map_err(io::Error::other)?;
            let Question { id, claims } = timeout(10 * WITNESS_KEEPALIVE, receiver.recv()).await??;
            if claims.len() > MAX_CLAIMS {
                return Err(io::Error::other(format!("a question has more than {MAX_CLAIMS} claims")));
            }
            let at = Instant::now();
            let ops = claims.into_iter().map(|claim| last_anchors.restore(claim));
            let ops = ops.collect::<io::Result<Vec<_>>>()?;
            if !ops.is_empty() && counted.is_none_or(|(then, _)| at - then >= crowd::PERIOD) {
                counted = Some((at, group.process.crowd.lock().join(at)));
            }
            let gap = counted.map(|(_, gap)| gap).unwrap_or_default();
            let answer =
                move |testimony| drop(place.send(Testified { id, testimony, held: at.elapsed(), gap }));
            match group.incarnation() {
                Some(incarnation) => {
                    let new = incarnation.testify(&peer.name, &ops, answer);
                    if let Some(leader) = incarnation.leader.borrow().as_ref().filter(|_| !new.is_empty()) {
                        leader.gathered.lock().extend(new.into_iter().map(Write::Append));
                        leader.has_gathered.notify_one();
                    }
                }
                None => answer(None),
            }
        }
    };
    tokio::select! {
        biased;
        ended = answering => ended,
        ended = reading => ended,
    }
}
