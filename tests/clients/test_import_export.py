"""`keelbox records import` and `export`, from and to a real Valkey."""

import shutil
import signal
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import Any

import pytest
import redis
from lab import Lab, Labs
from programs import free_port
from test_health import cut, link_by_proxies
from waiting import eventually, within

pytestmark = pytest.mark.needs("valkey-server")
MIB = 1 << 20


class Valkey:
    def __init__(self, lab: Lab) -> None:
        self.lab, self.port = lab, free_port()
        self.url = f"redis://:p%40ss@127.0.0.1:{self.port}"
        self.start()

    def start(self, *more: str) -> None:
        flags = f"--bind 127.0.0.1 --port {self.port} --requirepass p@ss --databases 20".split()
        flags += ["--save", "", "--dir", str(self.lab.folder), "--dbfilename", f"{self.port}.rdb", *more]
        self.process = self.lab.spawn(str(shutil.which("valkey-server")), *flags, stdout=subprocess.DEVNULL)
        eventually("it listens", self.is_ready)
        eventually("it has loaded", lambda: bool(more) or not self.database(0).info()["loading"])

    def restart(self, *flags: str) -> None:
        """It comes back with what it last saved."""
        self.process.kill()
        self.process.wait()
        self.start(*flags)

    def is_ready(self) -> bool:
        with suppress(redis.ConnectionError):
            return bool(self.database(0).info())
        return False

    def database(self, number: int) -> Any:
        return redis.Redis("127.0.0.1", self.port, db=number, password="p@ss")


def copy(lab: Lab, verb: str, url: str, *flags: str, status: int = 0) -> str:
    tenant, direction = lab.tenants[0], "--from" if verb == "import" else "--to"
    login = [f"--address={host['listen']['records']}" for host in lab.hosts.values()]
    login += [f"--ca={lab.ca}", f"--tenant={tenant.name}"]
    ran = lab.operate("records", verb, direction, url, *login, *flags, env={"KEELBOX_SECRET": tenant.secret})
    assert ran.returncode == status and "p@ss" not in ran.stderr, ran.stdout + ran.stderr
    return ran.stdout + ran.stderr


def stream_of(client: Any, key: bytes) -> object:
    info, groups = client.xinfo_stream(key), client.xinfo_groups(key)
    for group in groups:
        pending = client.xpending_range(key, group["name"], "-", "+", 9999)
        group["pending"] = [(it["message_id"], it["consumer"], it["times_delivered"]) for it in pending]
        group["hours idle"] = [it["time_since_delivered"] // 3_600_000 for it in pending]
        group["consumers"] = [it["name"] for it in client.xinfo_consumers(key, group["name"])]
    counters = [info[it] for it in ("last-generated-id", "entries-added", "max-deleted-entry-id")]
    return client.xrange(key), counters, groups


def contents(client: Any) -> dict[bytes, object]:
    readers = {
        b"hash": client.hgetall,
        b"list": lambda key: client.lrange(key, 0, -1),
        b"set": client.smembers,
        b"zset": lambda key: client.zrange(key, 0, -1, withscores=True),
        b"stream": lambda key: stream_of(client, key),
        b"string": client.get,
    }
    plain = client.keys("plain*")
    found: dict[bytes, object] = dict(zip(plain, client.mget(plain), strict=True))
    for key in set(client.keys()) - set(plain):
        found[key] = readers[client.type(key)](key), round(client.ttl(key), -3)
    return found


def fill(client: Any, size: int) -> None:
    numbers = range(1, size + 1)
    client.mset({f"plain{it}": it for it in numbers})
    client.set(b"\xff\r\n\0", bytes(range(256)), ex=5000)
    client.set("", "")
    client.hset("hash", mapping={it: b"\xfe" * (it % 3) for it in numbers})
    client.rpush("list", *numbers, *numbers)
    client.sadd("set", *numbers)
    client.zadd("zset", {str(it): it / 7 for it in numbers} | {"top": "inf"})
    with client.pipeline() as adding:
        for number in numbers:
            adding.xadd("stream", {"f": number, "g": ""}, id=f"{number}-{number}")
        adding.execute()
    for group in "idle", "busy":
        client.xgroup_create("stream", group, 0)
    client.xreadgroup("busy", "first", {"stream": ">"}, count=size - 1)
    client.xclaim("stream", "busy", "second", 0, ["3-3"], idle=7_300_000)
    client.xgroup_createconsumer("stream", "idle", "waiting")
    client.xack("stream", "busy", "1-1")
    client.xdel("stream", "2-2", f"{size}-{size}")
    client.xgroup_create("empty stream", "group", "$", mkstream=True)
    for key in "list", "stream":
        client.expire(key, 9000)


def test_every_type_goes_in_and_comes_out_the_same(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    first, second, sizes = Valkey(lab), Valkey(lab), {0: 5, 1: 512, 15: 3000}
    for number, size in sizes.items():
        fill(first.database(number), size)
    first.database(0).rpush("over a reply's limit", *[bytes(MIB)] * 66)
    assert "Copied 3542 keys in 3 databases" in copy(lab, "import", first.url)
    assert "has no keys there" in copy(lab, "export", f"{second.url}/5", status=1)
    assert "in 1 databases" in copy(lab, "export", f"{second.url}/1")
    assert "add --replace" in copy(lab, "export", second.url, status=1)
    assert second.database(0).dbsize() == 0
    copy(lab, "export", second.url, "--replace")
    for number in sizes:
        expected = contents(first.database(number))
        assert contents(second.database(number)) == expected
        assert not number or contents(lab.redis(lab.tenants[0], db=number)) == expected


def test_what_cannot_be_copied_is_named_and_leaves_nothing(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    source = (valkey := Valkey(lab)).database(0)
    source.mset({"kept": 1, "long value": bytes(MIB + 1), "k" * 2000: 1})
    source.rpush("long element", *range(2000), bytes(MIB + 1))
    source.sadd("long member", "a", bytes(MIB + 1))
    source.execute_command("HSETEX", "expiring field", "EX", 999, "FIELDS", 1, "f", "v")
    said = copy(lab, "import", valkey.url, status=1)
    assert all(
        it in said for it in ['"long value"', '"long element"', '"expiring field"', "5 keys were left"]
    )
    assert lab.ask(lab.tenants[0], "KEYS", "*") == [b"kept"]
    valkey.database(17).set("key", 1)
    assert "database 17" in copy(lab, "import", valkey.url, "--replace", status=1)
    assert "NOAUTH" in copy(lab, "import", f"redis://127.0.0.1:{valkey.port}", status=1)
    assert "cannot reach" in copy(lab, "export", f"redis://127.0.0.1:{free_port()}", status=1)
    assert "redis://HOST" in copy(lab, "import", f"127.0.0.1:{valkey.port}", status=1)


def test_an_import_outlasts_the_death_of_the_owner(labs: Labs) -> None:
    tenant = (lab := labs.start(rtt="30ms")).tenants[0]
    source = (valkey := Valkey(lab)).database(0)
    for number in range(200):
        source.rpush(f"list{number}", *range(600))
    with ThreadPoolExecutor() as pool:
        copied = pool.submit(copy, lab, "import", valkey.url)
        assert within(60, lambda: lab.ask(tenant, "DBSIZE") != 0, pause=0.001)
        lab.kill(tenant.host)
        assert not copied.done() and "Copied 200 keys" in copied.result()
    lab.start(tenant.host)
    copy(lab, "export", (other := Valkey(lab)).url)
    assert contents(other.database(0)) == contents(source)


def fill_for_several_scans(client: Any) -> int:
    for part in range(6):
        client.mset({f"plain{part}-{it}": it for it in range(5000)})
    return int(client.dbsize())


@pytest.mark.bug("B450")
@pytest.mark.parametrize("verb", ["import", "export"])
def test_a_copy_fails_if_the_other_server_restarts(labs: Labs, verb: str) -> None:
    """As a source, it would take the old cursor for another place. As a target, it has lost keys."""
    valkey = Valkey(lab := labs.start(hosts=1, rtt="200ms"))
    ends = [valkey.database(0), lab.redis(lab.tenants[0])]
    source, target = ends if verb == "import" else reversed(ends)
    count = fill_for_several_scans(source)
    valkey.database(0).save()
    with ThreadPoolExecutor() as pool:
        copied = pool.submit(copy, lab, verb, valkey.url, status=1)
        assert within(60, target.dbsize, pause=0.001)
        with lab.paused(*lab.hosts):
            valkey.restart()
        assert "has restarted" in copied.result()
    copy(lab, verb, valkey.url, "--replace")
    assert target.dbsize() == count


def test_an_import_outlasts_its_connections_to_the_source(labs: Labs) -> None:
    valkey = Valkey(lab := labs.start(hosts=1, rtt="200ms"))
    count, target = fill_for_several_scans(valkey.database(0)), lab.redis(lab.tenants[0])
    with ThreadPoolExecutor() as pool:
        copied = pool.submit(copy, lab, "import", valkey.url)
        assert within(60, target.dbsize, pause=0.001)
        assert valkey.database(0).client_kill_filter(_type="normal", skipme=True)
        copied.result()
    assert target.dbsize() == count


@pytest.mark.bug("B451")
def test_an_export_of_a_large_hash_outlasts_a_move(labs: Labs) -> None:
    tenant = (lab := labs.start(rtt="100ms")).tenants[0]
    target = (valkey := Valkey(lab)).database(0)
    lab.redis(tenant).hset("hash", mapping={it: it for it in range(50_000)})
    with ThreadPoolExecutor() as pool:
        copied = pool.submit(copy, lab, "export", valkey.url)
        assert within(60, target.dbsize, pause=0.001)
        valkey.process.send_signal(signal.SIGSTOP)
        lab.move(tenant, lab.others(tenant)[0])
        valkey.process.send_signal(signal.SIGCONT)
        assert "Copied 1 keys" in copied.result()
    assert target.keys() == [b"hash"] and target.hlen("hash") == 50_000


@pytest.mark.bug("B823")
def test_an_import_waits_for_a_server_that_is_loading(labs: Labs) -> None:
    valkey = Valkey(lab := labs.start(hosts=1))
    valkey.database(0).mset({f"plain{it}": it for it in range(2000)})
    valkey.database(1).set("last", "value")
    valkey.database(0).save()
    valkey.restart("--key-load-delay", "2000", "--loading-process-events-interval-bytes", "1024")
    assert "Copied 2001 keys in 2 databases" in copy(lab, "import", valkey.url)


@pytest.mark.bug("B824")
def test_a_urls_parameter_names_the_database(labs: Labs) -> None:
    valkey = Valkey(lab := labs.start(hosts=1))
    for number in 0, 1:
        valkey.database(number).set("key", number)
    assert "more than one database" in copy(lab, "import", f"{valkey.url}/0?db=1", status=1)
    assert "not supported" in copy(lab, "import", f"{valkey.url}?database=1", status=1)
    copy(lab, "import", f"{valkey.url}?db=1")
    assert [lab.redis(lab.tenants[0], db=it).get("key") for it in (0, 1)] == [None, b"1"]


@pytest.mark.bug("B825")
def test_a_draft_that_the_target_drops_leaves_no_part_of_a_key(labs: Labs) -> None:
    target = (valkey := Valkey(lab := labs.start(hosts=1, rtt="200ms"))).database(0)
    lab.redis(lab.tenants[0]).hset("hash", mapping={it: it for it in range(50_000)})
    with ThreadPoolExecutor() as pool:
        copied = pool.submit(copy, lab, "export", valkey.url)
        target.delete(*within(60, lambda: target.keys("keelbox-partial-copy:*"), pause=0.001))
        copied.result()
    assert target.keys() == [b"hash"] and target.hlen("hash") == 50_000


@pytest.mark.bug("B1082")
def test_a_stream_whose_pending_entries_were_trimmed_keeps_its_counters(labs: Labs) -> None:
    source = (valkey := Valkey(lab := labs.start(hosts=1))).database(0)
    for key, left in (b"shortened", 2), (b"emptied", 0):
        for number in range(1, 6):
            source.xadd(key, {"job": number}, id=f"{number}-0")
        source.xgroup_create(key, "workers", 0)
        source.xreadgroup("workers", "first", {key: ">"})
        source.xtrim(key, left, approximate=False)
    copy(lab, "import", valkey.url)
    for key in source.keys():
        assert stream_of(lab.redis(lab.tenants[0]), key) == stream_of(source, key)


@pytest.mark.bug("B1083")
def test_an_import_fails_if_its_source_is_written_to_and_leaves_no_draft(labs: Labs) -> None:
    source = (valkey := Valkey(lab := labs.start(hosts=1, rtt="200ms"))).database(0)
    source.hset("hash", mapping={it: it for it in range(100_000)})
    with ThreadPoolExecutor() as pool:
        copied = pool.submit(copy, lab, "import", valkey.url, status=1)
        assert within(
            60, lambda: source.info("commandstats").get("cmdstat_hscan", {"calls": 0})["calls"] > 2, 0.001
        )
        source.delete("hash")
        assert "was written to meanwhile" in copied.result()
    assert lab.redis(lab.tenants[0]).keys() == []


@pytest.mark.bug("B1083")
@pytest.mark.parametrize(
    ("verb", "path", "write"),
    [
        ("export", "", "SET small other"),
        ("export", "", "DEL small"),
        ("import", "", "EXPIRE small 600"),
        ("import", "/0", "SET new value"),
    ],
)
def test_a_write_that_the_source_does_not_count_fails_a_copy(
    labs: Labs, verb: str, path: str, write: str
) -> None:
    valkey = Valkey(lab := labs.start(hosts=1, rtt="100ms"))
    ends = valkey.database(0), lab.redis(lab.tenants[0])
    source, target = ends if verb == "import" else ends[::-1]
    valkey.database(1).set("other", "database")
    source.set("small", "value")
    for start in range(0, 100_000, 25_000):
        source.rpush("large", *range(start, start + 25_000))
    with ThreadPoolExecutor() as pool:
        copied = pool.submit(copy, lab, verb, valkey.url + path, status=1)
        assert within(60, lambda: target.exists("small"), 0.001)
        with lab.paused(*lab.hosts) if verb == "import" else paused(valkey):
            source.execute_command(*write.split())
            if verb == "import":
                source.save()
        assert "was written to meanwhile" in copied.result()


@contextmanager
def paused(valkey: Valkey) -> Iterator[None]:
    valkey.process.send_signal(signal.SIGSTOP)
    yield
    valkey.process.send_signal(signal.SIGCONT)


@pytest.mark.bug("B1083")
def test_keys_that_expire_during_a_copy_do_not_count_as_writes(labs: Labs) -> None:
    valkey = Valkey(lab := labs.start(hosts=1, rtt="100ms"))
    with valkey.database(0).pipeline() as source:
        for number in range(1, 2000):
            source.sadd(number, "a", "b").pexpire(number, 10 * number)
        source.execute()
    assert "Copied" in copy(lab, "import", valkey.url)
    assert "Copied" in copy(lab, "export", valkey.url, "--replace")


@pytest.mark.bug("B1805")
@pytest.mark.parametrize("is_written", [False, True])
def test_an_import_from_a_replica_fails_for_a_write_and_not_for_expiry(labs: Labs, is_written: bool) -> None:
    primary, replica = Valkey(lab := labs.start(hosts=1, rtt="100ms")), Valkey(lab)
    source, copied_from, target = primary.database(0), replica.database(0), lab.redis(lab.tenants[0])
    source.config_set("repl-diskless-sync-delay", 0)
    copied_from.config_set("primaryauth", "p@ss")
    copied_from.replicaof("127.0.0.1", primary.port)
    eventually("it follows", lambda: copied_from.info()["master_link_status"] == "up")
    with source.pipeline() as pipeline:
        for number in range(1, 5000):
            pipeline.set(number, "session", px=10 * number)
        pipeline.set("small", "value").rpush("large", *range(100_000)).execute()
    eventually("it has them", lambda: copied_from.exists("large"))
    with ThreadPoolExecutor() as pool:
        copied = pool.submit(copy, lab, "import", replica.url, status=int(is_written))
        if is_written:
            assert within(60, lambda: target.exists("small"), 0.001)
            with lab.paused(*lab.hosts):
                source.set("small", "other")
                eventually("it has that", lambda: copied_from.get("small") == b"other")
        assert ("was written to meanwhile" in copied.result()) == is_written


@pytest.mark.bug("B1083")
def test_a_repeat_tells_of_the_keys_that_the_source_no_longer_has(labs: Labs) -> None:
    source = (valkey := Valkey(lab := labs.start(hosts=1))).database(0)
    source.mset({"kept": 1, "deleted": 2})
    assert "does not delete" not in copy(lab, "import", valkey.url, "--replace")
    source.delete("deleted")
    assert "also has 1 keys" in copy(lab, "import", valkey.url, "--replace")


@pytest.mark.bug("B1461")
def test_lifetimes_do_not_grow_while_the_target_holds_its_writes(labs: Labs) -> None:
    target = (valkey := Valkey(lab := labs.start(hosts=1))).database(0)
    source = lab.redis(lab.tenants[0])
    source.set("short", 1, ex=3)
    source.set("long", 1, ex=600)
    source.rpush("large", *range(5000))
    source.expire("large", 600)
    target.client_pause(6000, all=False)
    copy(lab, "export", valkey.url)
    assert not target.exists("short")
    assert all(abs(target.pexpiretime(key) - source.pexpiretime(key)) < 2000 for key in ("long", "large"))


@pytest.mark.bug("B1461")
def test_a_target_that_does_not_tell_the_time_still_gets_lifetimes(labs: Labs) -> None:
    target = (valkey := Valkey(lab := labs.start(hosts=1))).database(0)
    target.execute_command("ACL", "SETUSER", "default", "-time")
    lab.insist(lab.tenants[0], "SET", "key", 1, "EX", 600)
    copy(lab, "export", valkey.url)
    assert 500 < target.ttl("key") <= 602


@pytest.mark.bug("B1470")
def test_an_import_waits_for_a_new_replicas_first_transfer(labs: Labs) -> None:
    primary, replica = Valkey(lab := labs.start(hosts=1)), Valkey(lab)
    primary.database(0).set("key", "value")
    replica.database(0).config_set("masterauth", "p@ss")
    replica.database(0).replicaof("127.0.0.1", primary.port)
    assert "Copied 1 keys" in copy(lab, "import", replica.url)


@pytest.mark.bug("B1471")
def test_a_copy_passes_over_a_host_that_only_takes_connections(labs: Labs) -> None:
    (valkey := Valkey(lab := labs.start("--copies=1", hosts=2))).database(0).set("key", "value")
    lab.move(lab.tenants[0], "host-1")
    cut(link_by_proxies(lab, *(("host-0", node) for node in lab.nodes if node != "host-0")))
    assert "Copied 1" in copy(lab, "import", valkey.url)


@pytest.mark.bug("B2441")
def test_an_import_keeps_to_a_limit_that_one_pipeline_is_past(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    source, tenant = Valkey(lab), lab.tenants[0]
    for number in range(240):
        source.database(0).rpush(f"list{number}", *range(number + 1))
    lab.admin("tenant", "set-limits", tenant.name, "--requests=30")
    copy(lab, "import", source.url)
    lab.admin("tenant", "set-limits", tenant.name, "--requests=none")
    assert contents(lab.redis(tenant)) == contents(source.database(0))
