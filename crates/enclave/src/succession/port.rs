//! A listening socket that two processes share. Only one at a time takes its connections, and the rest wait in its queue.

use std::{io, net::IpAddr, sync::Arc};

use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use keelbox_machine::{Callee, Listener, Stream};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{Stage, Succession};

struct Port {
    /// A retired process lets go of it, so that the port closes with the successor.
    listener: Mutex<Option<Arc<dyn Listener>>>,
    address: String,
    stage: watch::Receiver<Stage>,
}

impl Succession {
    /// The same port, which gives connections only while it is this process's turn.
    pub fn share(&self, listener: Box<dyn Listener>) -> Box<dyn Listener> {
        let address = listener.address();
        Box::new(Port { listener: Some(listener.into()).into(), address, stage: self.stage.subscribe() })
    }
}

impl Listener for Port {
    fn accept(&self) -> BoxFuture<'_, io::Result<Stream>> {
        self.accept_from().map_ok(|(stream, _)| stream).boxed()
    }

    fn accept_from(&self) -> BoxFuture<'_, io::Result<(Stream, Option<IpAddr>)>> {
        let mut stages = self.stage.clone();
        async move {
            loop {
                let stage = *stages.borrow_and_update();
                self.listener.lock().take_if(|_| stage == Stage::Retired);
                let listener = self.listener.lock().clone().filter(|_| stage.accepts());
                let accepted = async {
                    match &listener {
                        Some(listener) => listener.accept_from().await,
                        None => std::future::pending().await,
                    }
                };
                tokio::select! {
                    biased;
                    Ok(()) = stages.changed() => {}
                    accepted = accepted => return accepted,
                }
            }
        }
        .boxed()
    }

    fn address(&self) -> String {
        self.address.clone()
    }

    fn tune_for_links(&self, callee: Callee) {
        self.listener.lock().iter().for_each(|listener| listener.tune_for_links(callee));
    }
}
