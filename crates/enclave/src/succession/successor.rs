//! The process that takes over. Whenever its predecessor does not answer, it goes on as a process that starts alone does.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use keelbox_chain::{Head, TenantName};
use keelbox_seal::{Peer, Role};
use keelbox_wire::rpc;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::{SERVICE, Stage, Succession, SuccessionRequest as Request, SuccessionResponse as Response};
use crate::{Enclave, phase::Entry};

/// Tenants that stand drained at once. With more, each would wait while the others were opened.
const TENANTS_AT_ONCE: usize = 32;
/// Longer than a drain, or a predecessor's last syncs. The link itself notices one that hangs.
const CALL_DEADLINE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(50);

impl Enclave {
    /// Takes the ports and the tenants from a predecessor. `gone` says that it has ended. Call it before any tenant boots.
    pub(crate) fn succeed(&self, gone: CancellationToken) {
        let (enclave, turns) = (self.clone(), self.env.starts.forget_permits(usize::MAX));
        tokio::spawn(async move {
            let (env, succession) = (&enclave.env, &enclave.env.succession);
            let me = Peer::new(Role::Enclave, env.me.host.as_str());
            let link = rpc::Client::new(&env.node, &succession.own_port, &me, SERVICE);
            let begin = async {
                // It can reach the ledger, and a tenant that is drained need not wait for the log.
                env.log.first_replay().await;
                enclave.swept.cancelled().await;
                while !matches!(
                    link.call(Request::Begin(env.me.run), CALL_DEADLINE).await,
                    Ok(Response::Noted)
                ) {
                    sleep(POLL).await;
                }
            };
            *succession.predecessor.lock() = gone.run_until_cancelled(begin).await.map(|()| link.clone());
            drop(link);
            succession.stage.send_replace(Stage::Taking);
            env.starts.add_permits(turns.min(TENANTS_AT_ONCE));
            let has_retired = enclave.take_the_rest().await;
            *succession.predecessor.lock() = None;
            env.starts.add_permits(turns.saturating_sub(TENANTS_AT_ONCE));
            // One that has not left the disk in order may have called commits durable that only its log has.
            env.log.replay().await;
            env.mirrors.save_seen().await;
            env.usage.save().await;
            succession.become_sole();
            tracing::info!("this process has taken over from its predecessor");
            // One that was only paused ends this process when it wakes, and would not end a successor of this one.
            if !has_retired {
                gone.cancelled().await;
            }
            succession.unrivalled.cancel();
        });
    }

    /// The predecessor may have tenants that it was given after this process read the ledger. Says whether it has retired.
    async fn take_the_rest(&self) -> bool {
        let env = &self.env;
        loop {
            match env.succession.ask(Request::Finish).await {
                Some(Response::Serving(heads)) => heads.into_iter().for_each(|head| {
                    if self.known(&head.descriptor().name).is_none_or(|it| it.is_elsewhere()) {
                        self.take_up(head);
                    }
                }),
                Some(Response::Retired(counts)) => {
                    env.usage.add_predecessors(counts);
                    return true;
                }
                _ => return false,
            }
            sleep(POLL).await;
        }
    }
}

impl Succession {
    pub(crate) fn has_predecessor(&self) -> bool {
        matches!(self.stage(), Stage::Arriving | Stage::Taking)
    }

    pub(crate) async fn until_arrived(&self) {
        self.until(|stage| stage != Stage::Arriving).await;
    }

    /// Has the predecessor drain a tenant, and gives the end of its chain. [`Self::note_taken`] must follow.
    pub(crate) async fn ask_for(&self, entry: &Entry, known: &Head) -> Option<Head> {
        // Any long reading comes while the tenant is still served.
        if entry.is_unproven.load(Relaxed) && entry.env.mirrors.read_through(known.tenant()).await {
            entry.is_unproven.store(false, Relaxed);
        }
        match self.ask(Request::Release(entry.name.clone())).await? {
            Response::Released(head) => crate::checked(head).ok(),
            _ => None,
        }
    }

    /// With no `fence`, the predecessor serves the tenant again.
    pub(crate) fn note_taken(&self, name: &TenantName, fence: Option<Head>) {
        tokio::spawn(self.ask(Request::Taken(name.clone(), fence)));
    }

    fn ask(&self, request: Request) -> impl Future<Output = Option<Response>> + use<> {
        let call = self.predecessor.lock().as_ref().map(|link| link.call(request, CALL_DEADLINE));
        async { call?.await.ok() }
    }
}
