//! Binds a connection to its tenant, or hands it to the tenant's owner.

use bytes::Bytes;
use keelbox_enclave::Session;

use super::{
    Bound, Connection, End,
    departure::{Relaying, Way},
};
use crate::{
    batch::{Batch, has_ended},
    library::Habit,
    login::{self, Admitted, Login},
    parser::Parser,
    refusal::Cause,
    relay::RELAY_BYTES,
    reply::Reply,
};

impl Connection {
    pub(super) async fn log_in(&mut self, name: &str, words: &[Bytes]) {
        self.channel.settle().await;
        match self.try_log_in(name == "hello", words).await {
            Err(_) if self.bound.as_ref().is_some_and(|bound| has_ended(&bound.session)) => self.leave(words),
            Err(Reply::Error(why)) if self.bound.is_none() && why.starts_with("WRONGPASS") => {
                self.client.delay_refusal().await;
                self.channel.reply(Reply::Error(why));
            }
            // Nothing that is sent with it can take effect. A later login obeys the rule for first replies.
            Err(Reply::Error(why)) if self.bound.is_none() && !self.client.is_relayed() => {
                self.channel.reply(Reply::error(Habit::Login.failure(&why)))
            }
            Ok(Some(reply)) | Err(reply) => self.channel.reply(reply),
            Ok(None) => {}
        }
        self.channel.flight.has_one_time_out = self.profile.is_go_redis();
        // The requests that follow take the tenant's time.
        tokio::task::yield_now().await;
    }

    /// `None` if the tenant's owner gives the reply.
    async fn try_log_in(&mut self, is_hello: bool, words: &[Bytes]) -> Result<Option<Reply>, Reply> {
        let (login, overloaded) = (Login::parse(words)?, |_| Cause::Overloaded.reply());
        if let Some((name, secret)) = &login.credentials {
            if let Some(Bound { session, .. }) = &self.bound
                && session.name().as_str() != name
            {
                let error = format!(
                    "ERR this connection is bound to {}: open another for another tenant",
                    session.name()
                );
                return Err(Reply::error(error));
            }
            let may_relay = self.bound.is_none() && !self.client.is_relayed();
            match login::admit(&self.server, &self.client, name, secret, may_relay.then_some(words)).await? {
                Admitted::Here(session) => {
                    self.client.admit(session.share()).map_err(overloaded)?;
                    self.bind(session);
                }
                Admitted::Relayed(name, upstream) => {
                    let share = self.server.enclave.share(&name);
                    let charge = share.connection_charge(RELAY_BYTES).map_err(overloaded)?;
                    self.client.admit(&share).map_err(overloaded)?;
                    let relaying = Relaying { name, secret: secret.clone(), way: Way::Open(upstream) };
                    self.end = Some(End::Relay(Box::new(relaying), charge));
                    login.apply(&mut self.channel.dialect, &mut self.profile);
                    return Ok(None);
                }
            }
        }
        if self.bound.is_none() {
            return Err(Reply::error(
                "NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO <proto> \
                 AUTH <user> <pass> option can be used to authenticate the client and select the RESP protocol \
                 version at the same time",
            ));
        }
        login.apply(&mut self.channel.dialect, &mut self.profile);
        self.profile.astray.note_success(words);
        Ok(Some(if is_hello { self.profile.greeting(self.channel.dialect) } else { Reply::OK }))
    }

    pub(super) fn bind(&mut self, session: Session) {
        let (shared, share) = (self.server.tenants.shared(&session), session.share());
        let (batch, charge) =
            (Batch::new(shared.clone(), share.clone(), self.server.began), share.empty_charge());
        self.channel.tenant = Some((session.clone(), shared));
        let watched = session.clone();
        let closed = [Box::pin(async move { watched.closed().await }) as _].into_iter().collect();
        let _claim = self.server.enclave.env().relayed_clients.token();
        self.bound = Some(Bound { session, batch, charge, closed, _claim });
        self.parser = Parser::logged_in();
    }
}
