"""The weather, which lasts for a round, and the blows that fall in it.

A blow loses one disk at most, unless the manual has steps for more. It leaves every node running.
"""

import os
import random
import secrets
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import partial

from stock import Login
from weather_lab import RECORDS, Lab, Node, cut_power, eventually, kill, start
from weather_loads import Balancer, Connect, Tenant, side_by_side

NO_MORE_REKEYS = "which is the most"


@dataclass
class Scene:
    """One round's targets."""

    lab: Lab
    balancer: Balancer
    tenant: Tenant
    may_refuse: bool = False

    def __post_init__(self) -> None:
        self.holders = self.lab.holders(self.tenant.name)
        self.owner = self.holders[0]
        self.host = random.choice([self.owner, *self.holders])
        self.others = [it for it in self.lab.hosts if it not in self.holders]
        self.replica = random.choice(self.lab.replicas)


def wait(most: float = 7) -> None:
    """Short waits meet races, and long ones pass the time-outs."""
    time.sleep(random.choice([random.uniform(0, most / 10), random.uniform(0, most)]))


def among(nodes: list[Node]) -> str:
    return f"{{ {', '.join(it.address for it in nodes)} }}"


def between(these: list[Node], those: list[Node]) -> list[str]:
    return [f"ip saddr {among(a)} ip daddr {among(b)}" for a, b in ((these, those), (those, these))]


@contextmanager
def slow(nodes: list[Node], operations: int) -> Iterator[None]:
    for node in nodes:
        os.truncate(node.speed, operations)
    yield
    for node in nodes:
        os.truncate(node.speed, 0)


@contextmanager
def repeating(act: Callable[[], object]) -> Iterator[None]:
    is_over = threading.Event()

    def repeat() -> None:
        while not is_over.is_set():
            act()

    (thread := threading.Thread(target=repeat, daemon=True)).start()
    yield
    is_over.set()
    thread.join()


def starved(node: Node) -> AbstractContextManager[None]:
    def starve() -> None:
        with node.process.paused():
            time.sleep(0.08)
        time.sleep(0.02)

    return repeating(starve)


@contextmanager
def holding(balancer: Balancer) -> Iterator[None]:
    def hold() -> None:
        for way in random.choice([[0], [0], [1], [0, 1]]):
            balancer.held[way] = time.monotonic()
        wait(6)
        balancer.held[:] = [0, 0]
        time.sleep(0.3)

    with repeating(hold):
        yield


def losing(scene: Scene, packets: str, percent: int) -> AbstractContextManager[None]:
    return scene.lab.dropping([f"{packets} numgen random mod 100 < {percent}"])


def ordering(scene: Scene, verb: str, flags: Callable[[], list[str]] = list) -> AbstractContextManager[None]:
    """An operator who gives up early, so that the blow meets orders at every stage."""

    def order() -> None:
        scene.lab.command("--timeout=3s", "tenant", verb, scene.tenant.name, *flags())
        time.sleep(random.uniform(0, 0.5 if verb == "move" else 6))

    return repeating(order)


def reloading(scene: Scene) -> AbstractContextManager[None]:
    def reload() -> None:
        random.choice(scene.holders).reload()
        time.sleep(random.uniform(0.3, 2))

    return repeating(reload)


# Only one weather of each list is in a round.
WEATHERS: list[dict[str, Callable[[Scene], AbstractContextManager[None]]]] = [
    {
        "loss": lambda it: it.lab.path(loss=random.choice([0.001, 0.01, 0.03]), jitter_ms=2),
        "heavy_loss": lambda it: it.lab.path(loss=random.choice([0.1, 0.2]), jitter_ms=5),
        "bursts_of_loss": lambda it: it.lab.path(loss=0.05, burst_packets=20),
        "narrow_path": lambda it: it.lab.path(mbit_per_s=random.choice([0.3, 1, 3])),
        "narrow_deep_path": lambda it: it.lab.path(mbit_per_s=0.5, queue_ms=3000),
    },
    {
        "slow_holder": lambda it: slow([random.choice(it.holders)], random.choice([2, 20, 100])),
        "slow_cell": lambda it: slow(it.holders, random.choice([15, 100])),
        "slow_replicas": lambda it: slow(random.sample(it.lab.replicas, 2), random.choice([15, 100])),
    },
    {
        "moves": lambda it: ordering(it, "move", lambda: ["--to", random.choice(it.lab.hosts).name]),
        "reloads": reloading,
        "rekeys": lambda it: ordering(it, "rekey"),
    },
    {"starved_owner": lambda it: starved(it.owner)},
    {"holding_balancer": lambda it: holding(it.balancer)},
    {
        "lossy_holder": lambda it: losing(it, f"ip daddr {random.choice(it.holders).address}", 5),
        "no_udp": lambda it: losing(it, "ip protocol udp", random.choice([30, 99])),
    },
]


def restart(end: Callable[..., None], *nodes: Node) -> None:
    end(*nodes)
    wait()
    start(*nodes)


def stop(node: Node) -> None:
    node.process.end(signal.SIGTERM)


def pause(*nodes: Node) -> None:
    with ExitStack() as stack:
        for node in nodes:
            stack.enter_context(node.process.paused())
        wait(9)


def cut(scene: Scene, rules: list[str]) -> None:
    with scene.lab.dropping(rules):
        wait(9)


def reload_and_wait(node: Node) -> None:
    before, failures = node.process.main, node.log.read_text().count("the reload has failed")

    def is_over() -> bool:
        return node.process.main != before or node.log.read_text().count("the reload has failed") > failures

    sent = time.monotonic()
    node.reload()
    eventually(f"the reload of {node} ended", is_over, 0.1)
    node.lab.note("reload", sent, is_done=node.process.main != before)


def amid_a_reload(scene: Scene, blow: Callable[[], object]) -> None:
    scene.owner.reload()
    time.sleep(random.uniform(0, 1.2))
    blow()


def lose_one_process(scene: Scene) -> None:
    """Either the old process or its successor hangs, and may then die."""
    victim = random.choice(scene.owner.process.members())
    with suppress(ProcessLookupError):
        victim.send_signal(signal.SIGSTOP)
        wait()
        victim.send_signal(random.choice([signal.SIGCONT, signal.SIGKILL]))
    time.sleep(3)
    if not scene.owner.process.main.is_running():
        # As a supervisor does, when the process that it follows has ended.
        kill(scene.owner)
        start(scene.owner)


def rewind(node: Node, meanwhile: Callable[[], object] = wait) -> None:
    node.copy_disk(node.drive / "old")
    meanwhile()
    kill(node)
    node.replace_disk(node.drive / "old")
    node.start()


def rewind_far(scene: Scene) -> None:
    """To the start of the run, or the last such blow. Holders and keys have changed since."""
    node = scene.host
    node.copy_disk(node.drive / "newer")
    kill(node)
    node.replace_disk(node.drive / "oldest")
    (node.drive / "newer").rename(node.drive / "oldest")
    node.start()


def empty(node: Node) -> None:
    kill(node)
    node.replace_disk(None)
    wait(3)
    node.start()


def lose_power_and_a_disk(scene: Scene) -> None:
    """Every acknowledged write must have been synced on two holders, even amid their reloads."""
    for host in scene.holders:
        host.reload()
    time.sleep(random.uniform(0, 2))
    cut_power(*scene.lab.nodes)
    scene.host.replace_disk(None)
    start(*scene.lab.nodes)


def clone(scene: Scene, is_on_the_same_disk: bool) -> None:
    spare = scene.lab.spare
    spare.name, spare.disk = scene.owner.name, scene.owner.disk
    if not is_on_the_same_disk:
        spare.disk = spare.drive / "disk"
        scene.owner.copy_disk(spare.disk)
        wait(3)
    spare.start()
    time.sleep(1)
    (pause if random.random() < 0.5 else Node.reload)(random.choice([spare, scene.owner]))
    wait()
    kill(spare, scene.owner)
    start(scene.owner)


def move(scene: Scene) -> None:
    scene.lab.order("tenant", "move", scene.tenant.name, "--to", random.choice(scene.lab.hosts).name)


def change_every_holder(scene: Scene) -> None:
    """The tenant must then boot, and be read, with no host that first had its key."""
    lab, name = scene.lab, scene.tenant.name
    for host in scene.holders[:3]:
        lab.order("host", "drain", host.name)
    assert not set(lab.holders(name)) & set(scene.holders[:3])
    lab.await_whole()
    cut_power(*lab.hosts)
    start(*(it for it in lab.hosts if it not in scene.holders[:3]))
    scene.tenant.insist(lambda wire: wire.call("LLEN", "log"))
    start(*scene.holders[:3])
    for host in scene.holders[:3]:
        lab.order("host", "resume", host.name)


def move_to_another_cell(scene: Scene) -> None:
    scene.lab.order("tenant", "move", scene.tenant.name, "--to", random.choice(scene.others).name)
    wait(14)
    empty(random.choice(scene.lab.holders(scene.tenant.name)))


def copy(scene: Scene, sent: float, *words: str) -> str:
    """Makes a tenant on a host that is no holder. It counts as a read of its source."""
    lab, name = scene.lab, f"copy-{secrets.token_hex(3)}"
    attempts = f"--attempts={lab.folder}/logs/{name}.attempts"
    host = f"--host={random.choice(scene.others).name}"
    made = lab.order("tenant", *words, scene.tenant.name, "--as", name, host, attempts, "--json")
    contents = Tenant(lab, Login(name, made["secret"])).contents()
    scene.tenant.note({"kind": "copy", "sent": sent, "outcome": "ok", **contents})
    return name


def clone_the_tenant(scene: Scene) -> None:
    name = copy(scene, time.monotonic(), "clone")
    scene.lab.order("tenant", "delete", name, "--yes")


def recover_with_no_holder(scene: Scene) -> None:
    lab, sent = scene.lab, time.monotonic()
    lab.order("archive", "run", "--once", "--to", lab.archive)
    kill(*scene.holders[:3])
    scene.others = [it for it in lab.hosts if it not in scene.holders[:3]]
    with lab.with_authority():
        name = copy(scene, sent, "recover", "--from", lab.archive)
    start(*scene.holders[:3])
    lab.order("tenant", "delete", name, "--yes")


def recover_the_past(scene: Scene, meanwhile: Callable[[Scene], object]) -> None:
    """From a backup, and from the archive's point of the same time."""
    lab, sent, file = scene.lab, time.monotonic(), str(scene.lab.safe / f"{secrets.token_hex(3)}.backup")
    lab.order("tenant", "backup", scene.tenant.name, "--out", file)
    lab.order("archive", "run", "--once", "--to", lab.archive)
    then = time.strftime("%FT%TZ", time.gmtime(time.time() + 2))
    time.sleep(2)
    meanwhile(scene)
    lab.order("archive", "run", "--once", "--to", lab.archive)
    for source in (["--from", file], ["--from", lab.archive, "--at", then]):
        lab.order("tenant", "delete", copy(scene, sent, "recover", *source), "--yes")
    os.remove(file)


def rekey(scene: Scene) -> None:
    def is_settled() -> bool:
        done = scene.lab.command("tenant", "rekey", scene.tenant.name)
        return done.returncode == 0 or NO_MORE_REKEYS in done.stderr

    eventually("the tenant had a new key", is_settled)


def kill_amid_a_rekey(scene: Scene) -> None:
    def strike() -> None:
        time.sleep(random.uniform(0, 0.6))
        restart(cut_power, *random.choice([[scene.owner], scene.holders]))

    side_by_side([partial(rekey, scene), strike])


def set_limit(lab: Lab, tenant: str, limit: str, amount: int) -> None:
    sent = time.monotonic()
    lab.order("tenant", "set-limits", tenant, f"--{limit}={amount}{'B' * (limit == 'traffic')}")
    lab.note("limit", sent, tenant=tenant, limit=limit, amount=amount)


def change_limits(scene: Scene) -> None:
    """A host that is rewound must not bring the earlier limit back."""
    name = "limited-requests"
    change = partial(set_limit, scene.lab, name, "requests", random.choice([20, 40, 80]))
    rewind(scene.lab.holders(name)[0], change)


def lose_the_ledger(scene: Scene, meanwhile: Callable[[], object] = wait) -> None:
    lab, is_rewound, scene.may_refuse = scene.lab, random.random() < 0.5, True
    with ExitStack() as stack:
        for replica in lab.replicas:
            stack.enter_context(replica.process.paused())
        for replica in lab.replicas:
            replica.copy_disk(replica.drive / "old")
    time.sleep(3)
    meanwhile()
    loses_power = not is_rewound and random.random() < 0.6
    cut_power(*lab.nodes) if loses_power else kill(*lab.replicas)
    for replica in lab.replicas:
        replica.replace_disk(replica.drive / "old" if is_rewound else None)
    if loses_power:
        scene.host.replace_disk(None)
        start(*lab.hosts)
    elif random.random() < 0.5:
        restart(kill, *lab.hosts)
    start(*lab.replicas)
    time.sleep(3)
    if not is_rewound:
        lab.order("ledger", "force", "--yes")
    reinstate(lab)


def reinstate(lab: Lab) -> None:
    eventually("all served", lambda: not (lab.command("reinstate", "--yes").returncode or lab.troubles()))
    lab.order("archive", "run", "--once", "--to", lab.archive)


def revoke_a_host(scene: Scene) -> None:
    """It runs on, as a stolen one would. Its tenants must get keys that it lacks."""
    lab = scene.lab
    lab.order("host", "revoke", scene.owner.name, "--yes", "--force")

    def has_keys() -> bool:
        # A busy one may have had all the rekeys that a tenant can.
        rows = (it for it in lab.status()["tenants"] if not it["name"].startswith("busy"))
        return any(scene.owner.name in (it["readers"] or [scene.owner.name]) for it in rows)

    eventually("its keys were taken back", lambda: not has_keys())
    kill(scene.owner)
    lab.hosts.remove(scene.owner)
    lab.nodes.remove(scene.owner)


def revoke(scene: Scene) -> None:
    """A credential's connections must end, though they lead through processes that have been replaced."""
    lab, name, label = scene.lab, scene.tenant.name, secrets.token_hex(4)
    secret = lab.order("tenant", "credential", "add", name, label, "--json")["secret"]
    guest = Tenant(lab, Login(name, secret))
    connect = Connect(lab, guest.login, [f"--address={it.address}:{RECORDS}" for it in lab.hosts])
    time.sleep(1)
    wires = []
    for way in [None] * 8 + [connect] * 2:
        with suppress(OSError):
            (wire := guest.dial(way)).call("LLEN", "log")
            wires.append(wire)
    scene.owner.copy_disk(scene.owner.drive / "old")
    for host in scene.holders:
        host.reload()
    wait(3)
    sent = time.monotonic()
    lab.order("tenant", "credential", "revoke", name, label)
    guest.knock(wires[::2])
    kill(scene.owner)
    scene.owner.replace_disk(scene.owner.drive / "old")
    scene.owner.start()
    guest.knock(wires[1::2])
    connect.process.end()
    # It exits when its secret ends, and so closes its connections.
    lab.note("stall", sent, connect=connect.port.value)


def strike_connect(scene: Scene, number: int) -> None:
    connect, sent = random.choice(scene.tenant.connects), time.monotonic()
    port = connect.port.value
    if number == signal.SIGSTOP:
        with connect.process.paused():
            wait(9)
    else:
        connect.process.end(number)
        connect.start()
    scene.lab.note("stall", sent, connect=port)


def cut_clients_off(scene: Scene) -> None:
    """The clients' kernel goes on sending what was lost, so that arrives late."""
    requests = f"ip daddr {scene.owner.address} tcp dport {RECORDS}"
    cut(scene, [random.choice([requests, f"ip saddr {scene.owner.address} tcp sport {RECORDS}"])])


Blow = Callable[[Scene], object]
# In fair weather these give no Redis client an error.
PLANNED: dict[str, Blow] = {
    "nothing": lambda _: time.sleep(6),
    "reload": lambda it: reload_and_wait(it.owner),
    "reload_all": lambda it: side_by_side([partial(reload_and_wait, host) for host in it.lab.hosts]),
    "move": move,
    "clone_the_tenant": clone_the_tenant,
    "rekey": rekey,
}
# And these give none to a client of `keelbox connect`.
OF_ONE_HOST: dict[str, Blow] = {
    "stop": lambda it: restart(stop, it.host),
    "kill": lambda it: restart(kill, it.host),
    "power_cut": lambda it: restart(cut_power, it.host),
    "pause": lambda it: pause(it.host),
}
# After these, tenants are refused until the operator acts, and a write that had failed may appear.
OF_THE_LEDGER: dict[str, Blow] = {
    "lose_the_ledger": lose_the_ledger,
    "lose_the_ledger_after_a_move": lambda it: lose_the_ledger(it, partial(move, it)),
    "lose_the_ledger_after_a_rekey": lambda it: lose_the_ledger(it, partial(rekey, it)),
}
ROUGH: dict[str, Blow] = {
    "kill_two": lambda it: restart(kill, *random.sample(it.holders, 2)),
    "power_cut_of_all": lambda it: restart(cut_power, *it.lab.nodes),
    "lose_power_and_a_disk": lose_power_and_a_disk,
    "pause_the_cell": lambda it: pause(*it.holders),
    "cut_from_the_ledger": lambda it: cut(it, between([it.owner], it.lab.replicas)[: random.choice([1, 2])]),
    "deaf_to_the_ledger": lambda it: cut(it, between([it.owner], it.lab.replicas)[1:]),
    "cut_from_the_fleet": lambda it: cut(it, between([it.owner], it.lab.nodes)),
    "cut_from_the_hosts": lambda it: cut(it, between([it.owner], it.lab.hosts)),
    "cut_the_ledger_off": lambda it: cut(it, between(it.lab.hosts, it.lab.replicas)),
    "cut_clients_off": cut_clients_off,
    "rewind": lambda it: rewind(it.host),
    "rewind_past_a_reload": lambda it: rewind(it.owner, partial(reload_and_wait, it.owner)),
    "rewind_past_a_rekey": lambda it: rewind(it.host, partial(rekey, it)),
    "rewind_far": rewind_far,
    "empty": lambda it: empty(it.host),
    "clone": lambda it: clone(it, False),
    "clone_on_the_same_disk": lambda it: clone(it, True),
    "power_cut_of_a_replica": lambda it: restart(cut_power, it.replica),
    "pause_a_replica": lambda it: pause(it.replica),
    "rewind_a_replica": lambda it: rewind(it.replica),
    "empty_a_replica": lambda it: empty(it.replica),
    "lose_one_amid_a_reload": lambda it: amid_a_reload(it, partial(lose_one_process, it)),
    "power_cut_amid_a_reload": lambda it: amid_a_reload(it, partial(restart, cut_power, *it.holders)),
    "empty_a_mirror_amid_a_reload": lambda it: amid_a_reload(it, partial(empty, it.holders[1])),
    "move_amid_a_reload": lambda it: amid_a_reload(it, partial(move, it)),
    "move_to_another_cell": move_to_another_cell,
    "change_every_holder": change_every_holder,
    "recover_with_no_holder": recover_with_no_holder,
    "recover_from_before_a_move": lambda it: recover_the_past(it, move),
    "recover_from_before_a_rekey": lambda it: recover_the_past(it, rekey),
    "kill_amid_a_rekey": kill_amid_a_rekey,
    "revoke_amid_a_reload": revoke,
    "change_limits": change_limits,
    "kill_connect": lambda it: strike_connect(it, signal.SIGKILL),
    "stop_connect": lambda it: strike_connect(it, signal.SIGTERM),
    "pause_connect": lambda it: strike_connect(it, signal.SIGSTOP),
}
BLOWS = PLANNED | OF_ONE_HOST | OF_THE_LEDGER | ROUGH
# It leaves a host too few for the others.
LAST: dict[str, Blow] = {"revoke_a_host": revoke_a_host}
