"""SIGUSR2: a host's next process takes over, and no connection that is in use is closed."""

import json
import os
import shutil
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import count
from pathlib import Path

import pytest
from botocore.exceptions import BotoCoreError, ClientError
from fleet import KEELBOX, Tenant
from lab import Lab, Labs, via
from processes import Pid
from programs import Runner, read_line, shell
from s3 import NO_RETRIES, Store
from waiting import Probe, eventually, within

ENCLAVE = KEELBOX.with_name("keelbox-enclave")
FAILED = "the reload has failed"


def counting(lab: Lab, tenant: Tenant, key: str) -> Probe:
    """Pipelines of INCR on one connection, which is never made again. Every count must be the next."""
    client, counts = lab.ending.enter_context(closing(lab.connect(tenant))), count(1)

    def step() -> str | None:
        replies, expected = client.many([("INCR", key)] * 3), [next(counts) for _ in range(3)]
        return None if replies == expected else f"{replies} for {expected}"

    probe = Probe(step, pause=0.005)
    lab.ending.callback(probe.stop)
    return probe


def uploading(lab: Lab, tenant: Tenant, relayed: bool) -> Probe:
    """Puts an object and reads it back, with no retries."""
    store, bodies = Store(lab, tenant, relayed, NO_RETRIES), (b"%d" % it * 1000 for it in count())

    def step() -> str | None:
        try:
            store.put(f"{relayed}", body := next(bodies))
            return None if store.get(f"{relayed}") == body else "another body"
        except (BotoCoreError, ClientError) as error:
            return repr(error)

    probe = Probe(step, pause=0.005)
    lab.ending.callback(probe.stop)
    return probe


def everywhere(lab: Lab) -> list[Probe]:
    return [counting(lab, via(tenant, host), host) for tenant in lab.tenants for host in lab.hosts]


def assert_undisturbed(probes: list[Probe]) -> None:
    def steps() -> list[int]:
        return [it.successes + it.errors.total() for it in map(Probe.seen, probes)]

    before = steps()
    eventually("they go on", lambda: all(now > then + 2 for now, then in zip(steps(), before, strict=True)))
    assert not [it.errors for it in map(Probe.seen, probes) if it.errors]


def assert_calm(lab: Lab) -> None:
    lab.settle()
    status = lab.status()
    assert {it["name"]: it["host"] for it in status["tenants"]} == {it.name: it.host for it in lab.tenants}
    assert "cloned" not in json.dumps(status)


def start_from(lab: Lab, host: str, file: Path, *flags: str) -> None:
    """Restarts a host as `keelbox-enclave`, by way of a link that the test can replace."""
    file.symlink_to(ENCLAVE)
    lab.stop(host)
    lab.nodes[host]["argv"][:2] = [str(file)]
    lab.start(host, flags=flags)
    lab.settle()


def replace(file: Path, script: str) -> None:
    (new := file.with_suffix(".new")).write_text(f"#!/bin/sh\n{script}\n")
    new.chmod(0o755)
    new.rename(file)


@pytest.mark.parametrize("copies", [1, 3])
def test_no_client_of_any_host_notices(labs: Labs, copies: int) -> None:
    lab = labs.start(f"--copies={copies}", tenants=3, rtt="10ms")
    probes, tenant = everywhere(lab), lab.tenants[0]
    listener = lab.ending.enter_context(closing(lab.connect(tenant)))
    listener("SUBSCRIBE", "news")
    waiter = lab.ending.enter_context(closing(lab.connect(tenant)))
    waiter.send(b"BLPOP jobs 0\r\n")
    Store.with_bucket(lab, tenant)
    probes += [uploading(lab, tenant, relayed) for relayed in (False, True)]
    generations = {it["name"]: it["generation"] for it in lab.status()["tenants"]}

    for host in lab.hosts:
        old = lab.reload(host)
        assert os.getpgid(lab.nodes[host]["pid"]) == os.getpgid(old)
        assert "cloned" not in json.dumps(lab.status())
        assert_undisturbed(probes)

    assert_calm(lab)
    assert all(it["generation"] > generations[it["name"]] for it in lab.status()["tenants"])
    assert (lab.ask(tenant, "PUBLISH", "news", "hi"), listener.value()) == (1, [b"message", b"news", b"hi"])
    assert (lab.ask(tenant, "LPUSH", "jobs", "one"), waiter.value()) == (1, [b"jobs", b"one"])
    named = json.loads(lab.cluster_file.read_text())["hosts"]
    assert [it["pid"] for it in named] == [it["pid"] for it in lab.hosts.values()]
    assert "ended" not in (lab.folder / "dev.log").read_text()


def test_a_file_that_was_replaced_is_started_twice_in_a_row_and_each_old_process_ends(labs: Labs) -> None:
    lab, file, runs = labs.start(hosts=1), labs.folder / "program", labs.folder / "runs"
    (tenant,), (host,) = lab.tenants, lab.hosts
    start_from(lab, host, file)
    replace(file, f'echo run >> {runs}; exec {ENCLAVE} "$@"')
    with closing(lab.connect(tenant)) as first:
        assert first("INCR", "count") == 1
        oldest = lab.reload(host)
        with closing(lab.connect(tenant)) as second:
            older = lab.reload(host)
            assert (first("INCR", "count"), second("INCR", "count")) == (2, 3)
        assert older.wait(60) and first("INCR", "count") == 4
    assert lab.processes[host].wait(60) == 0 and not oldest.is_running()
    assert (runs.read_text(), lab.ask(tenant, "GET", "count")) == ("run\n", b"4")
    lab.stop(host)
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(lab.address(host))


def test_a_signal_during_a_reload_is_obeyed_after_it(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    (host,), probes = lab.hosts, everywhere(lab)
    with lab.paused(*lab.replicas):
        lab.signal(signal.SIGUSR2, host)
        eventually("it has begun", lambda: "reloading" in lab.log(host))
        lab.signal(signal.SIGUSR2, host)
    lab.nodes[host]["pid"] = Pid(eventually("two have followed", lambda: lab.successors(host)[1:])[0])
    assert_undisturbed(probes)
    assert_calm(lab)


def test_the_old_process_serves_on_if_its_successor_cannot_start(labs: Labs) -> None:
    lab, file = labs.start(hosts=1), labs.folder / "program"
    (host,) = lab.hosts
    start_from(lab, host, file)
    probes, mistakes = everywhere(lab), ["exit 1", f'exec {ENCLAVE} "$@" --no-such-flag', None]

    def fail_to_reload() -> None:
        before = lab.log(host).count(FAILED)
        lab.signal(signal.SIGUSR2, host)
        eventually("it says so", lambda: lab.log(host).count(FAILED) > before)

    for script in mistakes:
        replace(file, script) if script else file.unlink()
        fail_to_reload()
        assert_undisturbed(probes)
        assert_calm(lab)
    shutil.copy(ENCLAVE, file)
    lab.reload(host)
    assert_undisturbed(probes)


def test_a_stop_ends_a_successor_that_is_starting_and_a_stopping_host_starts_none(labs: Labs) -> None:
    lab, file, noted = labs.start(hosts=1), labs.folder / "program", labs.folder / "pid"
    (tenant,), (host,) = lab.tenants, lab.hosts
    start_from(lab, host, file)
    replace(file, f"echo $$ >> {noted}; exec sleep 100")
    with closing(lab.connect(tenant)):
        lab.signal(signal.SIGUSR2, host)
        successor = Pid(int(eventually("it has started", lambda: noted.exists() and noted.read_text())))
        lab.signal(signal.SIGTERM, host)
        assert successor.wait(60)
        lab.signal(signal.SIGUSR2, host)
    assert lab.processes[host].wait(60) == 0
    assert noted.read_text() == f"{successor}\n"


def test_a_client_that_stays_too_long_is_closed_and_none_of_its_requests_goes_unbilled(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    (tenant,), (host,) = lab.tenants, lab.hosts
    start_from(lab, host, labs.folder / "program", "--relay-for=1s")

    def billed() -> int:
        return int(json.loads(lab.admin("usage", "--json"))["tenants"][0]["requests"])

    with closing(lab.connect(tenant)) as client:
        client("SET", "count", "0")
        before, old, sent = billed(), Pid(lab.nodes[host]["pid"]), 0
        lab.signal(signal.SIGUSR2, host)
        while not lab.successors(host):
            assert client("INCR", "count") == (sent := sent + 1)
        lab.nodes[host]["pid"] = Pid(lab.successors(host)[0])
        assert old.wait(60)
    eventually("it has taken over", lambda: "has taken over" in lab.log(host))
    assert before + sent <= billed() <= before + sent + 2


@pytest.mark.root
def test_a_program_on_a_volume_runs_on(labs: Labs) -> None:
    lab = labs.start()
    with Runner(lab, lab.tenants[0]).start(
        shell("while read line; do echo >> lines; wc -l < lines; done")
    ) as run:
        assert run.stdin is not None
        for number, host in enumerate([*lab.hosts, None], 1):
            run.stdin.write(b"\n")
            assert read_line(run.stdout) == f"{number}\n"
            if host:
                lab.reload(host)


@pytest.mark.bug("B3100")
def test_a_successor_is_not_reloaded_while_the_old_process_may_take_the_host_back(labs: Labs) -> None:
    """The distant ledger gives the pause a second to come between the ports and the last tenant."""
    lab, file, noted = labs.start(hosts=1, rtt="400ms"), labs.folder / "program", labs.folder / "pids"
    (tenant,), (host,) = lab.tenants, lab.hosts
    start_from(lab, host, file)
    replace(file, f'echo $$ >> {noted}; exec {ENCLAVE} "$@"')
    lab.insist(tenant, "SET", "key", "kept")
    eventually("it is counted", lambda: lab.metric(host, "keelbox_requests_total"))
    lab.signal(signal.SIGUSR2, host)
    eventually("a new process answers", lambda: not lab.metric(host, "keelbox_requests_total"), pause=0.005)

    def running() -> list[Pid]:
        later = dict.fromkeys([*map(int, noted.read_text().split()), *lab.successors(host)])
        return [it for it in [old, *map(Pid, later)] if it.is_running()]

    old = Pid(lab.nodes[host]["pid"])
    with lab.paused(host):
        eventually("it has gone on alone", lambda: "has taken over" in lab.log(host))
        running()[-1].send_signal(signal.SIGUSR2)
        within(8, lambda: lab.log(host).count("has taken over") == 2)
    [lab.nodes[host]["pid"]] = eventually("one is left", lambda: len(left := running()) == 1 and left or None)
    assert lab.insist(tenant, "GET", "key") == b"kept"


@pytest.mark.bug("B3140")
def test_a_successor_leaves_what_is_being_unpacked_until_it_has_taken_over(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    unpacked = [lab.disk("host-0") / it / "theirs" for it in ("recovering", "restoring")]
    for folder in unpacked:
        folder.mkdir(parents=True)
    # It cannot take over without the ledger.
    with ThreadPoolExecutor() as pool, lab.paused(*lab.replicas):
        reloaded = pool.submit(lab.reload, "host-0")
        assert not within(3, lambda: not all(it.exists() for it in unpacked))
    reloaded.result()
    eventually("they are removed", lambda: not any(it.exists() for it in unpacked))
