//! A tenant is suspended, or loses a credential, and its owner tries to go on serving it.

use super::links;
use super::stage::{Episode, Stage};
use super::tenants::{PROBE, expect_everywhere, order};
use crate::client::files::S3;
use crate::client::records::{Connection, Frame};
use crate::host::{disk, processes::Node};
use crate::operator::Credentials;
use crate::wait::{PATIENCE, persist};
use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use keelbox_fleet::port;
use keelbox_history::Promise;
use rand::Rng;

type Login<'a> = (&'a str, &'a str);

/// A Redis and an S3 connection to one enclave.
struct Clients(Connection, S3);

impl Clients {
    async fn open(stage: &Stage, host: &Node, (name, secret): Login<'_>) -> Result<Self> {
        let (dialler, process) = (&stage.recorder.dialler, &host.process);
        let (records, _) = Connection::login(dialler, process.address(port::RECORDS), name, secret).await?;
        Ok(Self(records, S3::open(dialler, process.address(port::FILES), "missing", name, secret).await?))
    }

    /// Whether each learns anything of the tenant's data.
    async fn are_served(&mut self) -> [bool; 2] {
        let (record, file) = tokio::join!(self.0.say(&PROBE), self.1.list());
        [record.is_ok_and(|it| !matches!(it, Frame::Error(_))), file.is_ok_and(|it| it.status() == 404)]
    }
}

/// The tenant's load goes on under its own secret, and must see no error that a failover would not cause.
pub async fn revoke_credential(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, tenant) = (episode.stage, episode.any_tenant());
    let (name, label) = (stage.recorder.account(tenant).name.as_str(), stage.recorder.unique().to_string());
    let played = async {
        let add = ["tenant", "credential", "add", name, &label, "--read-only"];
        let Credentials { secret } = stage.operator.json(&add).await?;
        expect_everywhere(stage, (name, &secret), &["SET", "probe", "1"], "NOPERM", "read-only").await;
        withdraw(episode, (name, &secret), &["tenant", "credential", "revoke", name, &label], "WRONGPASS")
            .await
    };
    stage.recorder.require(Promise::Interface, played.await);
    Ok(())
}

pub async fn suspend(episode: &mut Episode<'_>) -> Result<()> {
    let (stage, name) = (episode.stage, &format!("guest-{}", episode.stage.recorder.unique()));
    let played = async {
        let Credentials { secret } = stage.operator.json(&["tenant", "create", name]).await?;
        let login = (name.as_str(), secret.as_str());
        expect_everywhere(stage, login, &["SET", "probe", "kept"], "OK", "once created").await;
        withdraw(episode, login, &["tenant", "suspend", name], "SUSPENDED").await?;
        let victim = episode.any_host();
        order(episode, &["tenant", "resume", name], victim).await?;
        expect_everywhere(stage, login, &PROBE, "\"kept\"", "once resumed").await;
        stage.operator.run(&["tenant", "delete", name, "--yes"]).await
    };
    stage.recorder.require(Promise::Interface, played.await);
    Ok(())
}

/// The owner may be cut off during the command. It is then cloned from its disk of before, and restarted.
async fn withdraw(
    episode: &mut Episode<'_>,
    login: Login<'_>,
    command: &[&str],
    verdict: &str,
) -> Result<()> {
    let (stage, is_cut_off) = (episode.stage, episode.rng.random());
    let (fleet, before) = (&stage.fleet, stage.snapshot_folder()?);
    let owner = fleet.host(stage.operator.head(login.0).await?.descriptor().owner.host.as_str())?;
    disk::copy(owner.disk(), before.path(), disk::whole())?;
    let open = |host| {
        persist(PATIENCE, async move || {
            let mut clients = Clients::open(stage, host, login).await?;
            ensure!(clients.are_served().await == [true; 2], "a good secret of {} is not served", login.0);
            Ok(clients)
        })
    };
    let mut earlier = try_join_all(fleet.hosts.iter().map(open)).await?;
    let expect_nothing = async |clients: &mut Clients, whom: &str| {
        let what = || format!("{whom} was served after `{}`", command.join(" "));
        stage.recorder.verify(Promise::Interface, clients.are_served().await == [false; 2], what);
    };

    episode
        .strike(format!("{}{}", command.join(" "), if is_cut_off { ", its owner cut off" } else { "" }))
        .await;
    let cut = links::between(is_cut_off.then_some(owner), fleet.nodes());
    fleet.network.change(&cut, |rule| rule.hold = true);
    let done = stage.operator.run(command).await;
    if done.is_ok() {
        join_all(earlier.iter_mut().map(|clients| expect_nothing(clients, "an open connection"))).await;
    }
    fleet.network.mend(&cut, episode.rng.random());
    done?;
    // With one copy, a clone on an old disk would have tenants refused, which other faults judge.
    if stage.copies > 1 {
        let clone = fleet.clone_host(owner, before.path())?;
        for _ in 0..10 {
            if let Ok(mut clients) = Clients::open(stage, &clone, login).await {
                expect_nothing(&mut clients, "a client of a clone").await;
            }
            episode.wait(0..200).await;
        }
    }
    owner.start()?;
    expect_everywhere(stage, login, &PROBE, verdict, "after a restart").await;
    Ok(())
}
