"""A client that is connected through another host keeps its connection when the tenant's owner is lost."""

import json
import signal
import subprocess
import threading
import time
from collections import Counter
from pathlib import Path

import pytest
import redis
from fleet import Fleet, running
from raw import Raw
from redis.backoff import NoBackoff
from redis.retry import Retry


def owner(fleet: Fleet) -> str:
    return str(json.loads(fleet.admin("status", "--json"))["tenants"][0]["host"])


class Counting(threading.Thread):
    """Counts up on one connection, which is never made again, and checks each count with a read."""

    def __init__(self, fleet: Fleet, host: str) -> None:
        super().__init__(daemon=True)
        tenant = fleet.tenants[0]
        self.key = host
        self.client = redis.Redis(
            host="127.0.0.1",
            port=int(fleet.hosts[host]["listen"]["records"].rsplit(":", 1)[1]),
            username=tenant.name,
            password=tenant.secret,
            ssl=True,
            ssl_ca_certs=fleet.ca,
            client_name="counting",
            single_connection_client=True,
            retry=Retry(NoBackoff(), 0),
        )
        self.outcomes = Counter[str]()
        self.is_stopped = False
        self.start()

    def run(self) -> None:
        last, in_doubt = 0, 0
        while not self.is_stopped:
            try:
                count = int(str(self.client.incr(self.key)))
                is_next, last, in_doubt = last < count <= last + 1 + in_doubt, count, 0
                self.outcomes["wrong"] += not is_next
                self.outcomes["ok" if self.client.get(self.key) == b"%d" % count else "wrong"] += 1
            except redis.RedisError as error:
                word = str(error).split()[0] if isinstance(error, redis.ResponseError) else "closed"
                self.outcomes[word] += 1
                in_doubt += word == "UNKNOWN"

    def counts_on(self) -> None:
        target, deadline = self.outcomes["ok"] + 5, time.monotonic() + 60
        while self.outcomes["ok"] < target:
            assert time.monotonic() < deadline, self.outcomes
            time.sleep(0.01)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM], ids=lambda it: it.name)
def test_a_relayed_client_rides_out_the_loss_of_the_owner(tmp_path: Path, fault: signal.Signals) -> None:
    with running(tmp_path, "--hosts", "3", "--tenants", "1", "--ledger-rtt", "10ms") as fleet:
        lost = owner(fleet)
        # One of the two becomes the owner, and the other goes on relaying.
        clients = [Counting(fleet, host) for host in fleet.hosts if host != lost]
        for client in clients:
            client.counts_on()
        fleet.hosts[lost]["pid"].send_signal(fault)
        try:
            while owner(fleet) == lost:
                time.sleep(0.05)
            for client in clients:
                client.counts_on()
            other = next(it.key for it in clients if it.key != owner(fleet))
            fleet.admin("tenant", "move", "t00000", "--to", other)
            for client in clients:
                client.counts_on()
        finally:
            if fault == signal.SIGSTOP:
                fleet.hosts[lost]["pid"].send_signal(signal.SIGKILL)
        for client in clients:
            client.is_stopped = True
            client.join()
            assert set(+client.outcomes) == {"ok"}, client.outcomes
            assert client.client.client_getname() in ("counting", b"counting")


def test_a_relayed_client_follows_its_tenant_from_a_hung_clone_to_the_original(tmp_path: Path) -> None:
    with running(tmp_path, "--hosts", "3", "--tenants", "1", "--ledger-rtt", "10ms") as fleet:
        host = fleet.hosts[owner(fleet)]
        ports = set(host["listen"].values())
        direct = Raw.logged_in(fleet, fleet.tenants[0])
        argv = ["127.0.0.1:0" if word in ports else word for word in host["argv"]]
        clone, pause, next_try = subprocess.Popen(argv), 0.01, time.monotonic() + 3
        try:
            while direct.call("SET", "key", "value") == b"+OK\r\n":
                time.sleep(pause)
                # A clone that finds its disk behind these writes stands down. The next has more room.
                if time.monotonic() > next_try and direct.call("SET", "key", "value") == b"+OK\r\n":
                    assert pause < 20, "no clone takes over"
                    clone.kill()
                    clone.wait()
                    clone, pause, next_try = subprocess.Popen(argv), 3 * pause, time.monotonic() + 3
            client = Counting(fleet, next(name for name in fleet.hosts if name != host["name"]))
            client.counts_on()
            clone.send_signal(signal.SIGSTOP)
            time.sleep(0.1)
            client.counts_on()
        finally:
            clone.kill()
            clone.wait()
        client.is_stopped = True
        client.join()
        assert set(+client.outcomes) <= {"ok", "UNKNOWN"}, client.outcomes


def test_a_watch_counts_as_broken_at_the_next_owner(tmp_path: Path) -> None:
    with running(tmp_path, "--hosts", "3", "--tenants", "1") as fleet:
        tenant = fleet.tenants[0]
        watching, idle = (Raw.logged_in(fleet, tenant, relayed=True) for _ in range(2))
        assert watching.call("WATCH", "key") == b"+OK\r\n"
        fleet.hosts[tenant.host]["pid"].send_signal(signal.SIGKILL)
        while owner(fleet) == tenant.host:
            time.sleep(0.05)
        assert idle.call("SET", "key", "new") == b"+OK\r\n"
        replies = watching.pipeline(("MULTI",), ("SET", "key", "unguarded"), ("EXEC",), ("GET", "key"))
        assert replies == [b"+OK\r\n", b"+QUEUED\r\n", b"*-1\r\n", b"$3\r\nnew\r\n"]
