//! Listening to one neighbour, on the link that carries its commits too.

use std::{
    convert::Infallible,
    io::{self, ErrorKind},
    time::Duration,
};

use keelbox_enclave::Env;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

use crate::{
    Placer,
    planner::Event,
    view::liveness::{Endpoint, HEARTBEAT},
};

/// The least and the longest pause before dialling again, which grows with the time that dials have been failing. The
/// first dial after a link has closed is made at once.
const REDIAL: (Duration, Duration) = (Duration::from_millis(5), Duration::from_millis(200));

pub(crate) async fn listen(placer: Placer, port: Endpoint, news: mpsc::Sender<Event>) {
    let mut failing_since = Instant::now();
    loop {
        let limit = placer.ask(|planner| planner.view().liveness.outage()).await;
        let began = Instant::now();
        let Err(error) = pass_on(&placer.env, &port, limit, &news).await;
        if began.elapsed() > HEARTBEAT {
            failing_since = Instant::now();
            continue;
        }
        // Behind a proxy, a closed port looks like a link that ends before its handshake does.
        let is_refusal = matches!(
            error.kind(),
            ErrorKind::ConnectionRefused
                | ErrorKind::ConnectionReset
                | ErrorKind::BrokenPipe
                | ErrorKind::UnexpectedEof
        );
        tracing::debug!(host = %port.host, %error, took = ?began.elapsed(), "a neighbour is not heard");
        if is_refusal {
            let _ = news.send(Event::Refused(port.clone(), began)).await;
        }
        let pause = (failing_since.elapsed() / 8).clamp(REDIAL.0, REDIAL.1);
        sleep(placer.env.machine.jitter(pause)).await;
    }
}

async fn pass_on(
    env: &Env,
    port: &Endpoint,
    limit: Duration,
    news: &mpsc::Sender<Event>,
) -> io::Result<Infallible> {
    let mut heartbeats = timeout(limit, env.mirrors.listen_to(&port.host, &port.address)).await??;
    loop {
        let (heartbeat, strain) = heartbeats.next_extended().await?;
        let _ = news.send(Event::Heard(port.clone(), heartbeat, strain)).await;
    }
}
