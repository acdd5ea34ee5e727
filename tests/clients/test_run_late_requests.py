"""A request that comes late, or from a reader, takes nothing from a run or from a later write."""

import signal
import time

import pytest
from fleet import LEVEL, Tenant
from lab import Lab, Labs
from processes import Pid
from programs import is_silent, python, read_line, shell
from raw import Resp
from run_lab import children, direct, proxied
from test_volume_room import frame, reply
from waiting import eventually, within

LIST, DELETE_MAIN, CONFIRM, ATTACH = b"\x05", b"\x06\x04main", b"\x03\0", b"\x08" + b"r" * 16 + b"\0\0"
ANCHORED, ATTACHED = 0, 8
ASK = """
import socket, sys
records = socket.create_connection(("127.0.0.1", 6379)).makefile("rw")
for line in sys.stdin:
    print(line, end="", file=records, flush=True)
    print(records.readline().strip(), flush=True)
"""
COUNT = """
import contextlib, redis
from redis.backoff import NoBackoff
from redis.retry import Retry
records = redis.Redis({})
print(records.set("n", 0))
input()
with contextlib.suppress(redis.RedisError):
    records.incr("n")
print("done")
input()
"""


def connect(lab: Lab, tenant: Tenant) -> Resp:
    client = lab.connect(tenant)
    assert str(client("KEELBOX.VOLUMES", LEVEL)).startswith("OK ")
    return client


def ask(client: Resp, request: bytes) -> bytes:
    client.send(frame(request))
    return reply(client)


@pytest.mark.bug("B814")
@pytest.mark.parametrize("is_made_anew", [False, True])
def test_a_delayed_deletion_spares_what_a_later_run_wrote(labs: Labs, is_made_anew: bool) -> None:
    lab = labs.start(hosts=1)
    runner = direct(lab)
    runner.output(["touch", "old"], "--volume=main")
    late, prompt = connect(lab, runner.tenant), connect(lab, runner.tenant)
    assert b"main" in ask(late, LIST) and b"main" in ask(prompt, LIST)
    if is_made_anew:
        ask(prompt, DELETE_MAIN)
        assert b"main" not in ask(prompt, LIST)
    runner.output(shell("echo kept > new"), "--volume=main")
    ask(late, DELETE_MAIN)
    assert runner.output(["cat", "new"], "--volume=main") == "kept\n"


@pytest.mark.bug("B815")
def test_a_write_that_a_program_has_given_up_does_not_land_over_a_newer_one(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    runner = proxied(lab)
    with runner.start(python(ASK), "--no-volume", "--records=6379") as run:
        assert run.stdin
        run.stdin.write(b"SET key first\n")
        assert read_line(run.stdout) == "+OK\n"
        runner.proxies[0].flowing.clear()
        run.stdin.write(b"SET key old\n")
        if is_silent(run.stdout, 8):
            runner.proxies[0].flowing.set()
        assert read_line(run.stdout)
        lab.insist(runner.tenant, "SET", "key", "new")
        runner.proxies[0].flowing.set()
        assert not within(3, lambda: lab.insist(runner.tenant, "GET", "key") != b"new")


@pytest.mark.bug("B1922")
@pytest.mark.parametrize(("setting", "count"), [("", b"2"), ("retry=Retry(NoBackoff(), 0)", b"1")])
def test_a_paused_programs_write_runs_twice_unless_its_client_never_resends(
    labs: Labs, setting: str, count: bytes
) -> None:
    def family(pid: Pid) -> list[Pid]:
        return [pid, *(it for child in children(pid) for it in family(child))]

    lab = labs.start(hosts=1)
    runner = proxied(lab)
    with runner.start(python(COUNT.format(setting)), "--no-volume", "--records=6379") as run:
        assert run.stdin and read_line(run.stdout) == "True\n"
        runner.proxies[0].replying.clear()
        run.stdin.write(b"\n")
        eventually("it has run once", lambda: lab.ask(runner.tenant, "GET", "n") == b"1")
        enclave = family(Pid(run.pid))
        for process in enclave:
            process.send_signal(signal.SIGSTOP)
        time.sleep(5.5)
        # The program wakes first, and finds its time-out over.
        for process in reversed(enclave):
            process.send_signal(signal.SIGCONT)
            time.sleep(0.2)
        runner.proxies[0].replying.set()
        assert read_line(run.stdout) == "done\n"
        assert within(10, lambda: lab.ask(runner.tenant, "GET", "n") == count)


@pytest.mark.bug("B1101")
def test_a_reader_cannot_take_a_runs_seat(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    reader = lab.add_credential(lab.tenants[0], "reader", "--read-only")
    run = connect(lab, lab.tenants[0])
    assert ask(run, ATTACH)[0] == ask(connect(lab, reader), ATTACH)[0] == ATTACHED
    assert ask(run, CONFIRM)[0] == ANCHORED
