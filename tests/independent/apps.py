"""Records queues, scripts, messages and flushes on a local fleet under faults, for `apps_check.py`.

All disks lie on one ext4 image, so that a power cut drops what was not synced. Mounting it takes root.
"""

import argparse
import multiprocessing
import random
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from apps_check import DATABASES, QUEUES
from injector import Fault, Injector
from local_faults import HERE, Plan, kill_group, play
from nodes import Fleet, Node, kill, paused
from record import Run, insist
from steps import FAILURES, Step, new_id
from stock import Client, Command, Login

sys.path.append(str(HERE.parent / "clients"))
from disks import Disk
from namespaces import LIBC, MOUNTS

# The three accounts are of three kinds. The stream `transfers` gives the scripts' order.
LOOK = """return {redis.call('xlen', 'transfers'), tonumber(redis.call('get', 'a') or 0),
    tonumber(redis.call('hget', 'b', 'b') or 0), tonumber(redis.call('zscore', 'c', 'c') or 0)}"""
TRANSFER = f"""redis.call('xadd', 'transfers', '*', 'id', ARGV[1])
    redis.call('incrby', 'a', ARGV[2])
    redis.call('publish', 'news', ARGV[1])
    if ARGV[5] == 'True' then error('on purpose') end
    redis.call('hincrby', 'b', 'b', ARGV[3])
    redis.call('zincrby', 'c', ARGV[4], 'c')
    {LOOK}"""
# Past 20,000 entries a flush works in the background.
BALLAST = [word for number in range(21_000) for word in (f"ballast:{number}", "")]


def push(client: Client) -> None:
    queue, name = random.choice(QUEUES), new_id()
    commands: dict[str, Command] = {
        "sorted": ("ZADD", queue, random.randrange(100), name),
        "stream": ("XADD", queue, "*", "id", name),
    }
    with client.request(queue, "push", id=name):
        client.call(*commands.get(queue, ("RPUSH", queue, name)))


def pop(client: Client, queue: str) -> None:
    commands: dict[str, Command] = {
        "list": ("BLPOP", queue, 1),
        "moved": ("BLMOVE", queue, "done", "LEFT", "RIGHT", 1),
        "sorted": ("BZPOPMIN", queue, 1),
        "stream": ("XREADGROUP", "GROUP", "g", "c", "COUNT", 1, "BLOCK", 1000, "STREAMS", queue, ">"),
    }
    with client.request(queue, "pop") as event:
        reply = client.call(*commands[queue])
        if reply and queue == "stream":
            event["id"] = dict(reply)[queue][0][1][1]
        elif reply:
            event["id"] = reply if queue == "moved" else reply[1]


def read_queue(client: Client, queue: str) -> None:
    with client.request(queue, "final") as event:
        if queue == "stream":
            entries = client.call("XRANGE", queue, "-", "+")
            pending = {row[0] for row in client.call("XPENDING", queue, "g", "-", "+", 1_000_000)}
            event["ids"] = [fields[1] for at, fields in entries if at not in pending]
            event["taken"] = [fields[1] for at, fields in entries if at in pending]
        else:
            event["ids"] = client.call("ZRANGE" if queue == "sorted" else "LRANGE", queue, 0, -1)
        if queue == "moved":
            event["taken"] = client.call("LRANGE", "done", 0, -1)


def transfer(client: Client) -> None:
    one, other, fails = random.randint(1, 99), random.randint(-99, 99), random.random() < 0.1
    amounts = [one, other, -one - other]
    with client.request("bank", "transfer", id=new_id(), amounts=amounts, fails=fails) as event:
        event["state"] = client.call("EVAL", TRANSFER, 0, event["id"], *amounts, str(fails))


def look(client: Client) -> None:
    with client.request("bank", "look") as event:
        event["state"] = client.call("EVAL_RO", LOOK, 0)


def read_transfers(client: Client) -> None:
    with client.request("bank", "final") as event:
        event["ids"] = [fields[1] for _, fields in client.call("XRANGE", "transfers", "-", "+")]
        event["state"] = client.call("EVAL_RO", LOOK, 0)


def listen(client: Client, run: Run) -> None:
    client.send(("SUBSCRIBE", "news"))
    while not run.stop.is_set():
        kind, _, name = client.pushed()
        if kind == "message":
            client.end(client.begin("bank", "message", id=name))


def list_keys(client: Client, database: str) -> None:
    client.call("SELECT", database)
    with client.request(database, "keys") as event:
        event["ids"] = client.call("KEYS", "key:*")


def use_database(client: Client) -> None:
    database, draw = random.choice(DATABASES), random.random()
    if draw > 0.7:
        return list_keys(client, database)
    client.call("SELECT", database)
    if draw < 0.005:
        with client.request(database, "ballast"):
            client.call("MSET", *BALLAST)
    elif draw < 0.04:
        # The mark shows whether a flush that got no answer has taken effect.
        with client.request(database, "flush", id=f"key:{new_id()}") as event:
            client.transact(("FLUSHDB",), ("SET", event["id"], ""))
    else:
        with client.request(database, "set", id=f"key:{new_id()}") as event:
            client.call("SET", event["id"], "")


def load(run: Run, login: Login) -> None:
    def repeat(step: Step) -> None:
        client = run.client(login)
        while not run.stop.wait(random.uniform(0, 0.02)):
            try:
                client.connect()
                step(client)
                if random.random() < 0.01:
                    client.change_host()
            except FAILURES:
                client.change_host()
                time.sleep(0.1)

    mix: list[Step] = [look, *[push, push, transfer, use_database] * 3]
    mix += [partial(pop, queue=queue) for queue in QUEUES] * 2 + [partial(listen, run=run)] * 2
    with ThreadPoolExecutor(len(mix)) as pool:
        list(pool.map(repeat, mix))
    client = run.client(login)
    insist(client, read_transfers)
    for queue in QUEUES:
        insist(client, partial(read_queue, queue=queue))
    for database in DATABASES:
        insist(client, partial(list_keys, database=database))


def move_to_an_image(fleet: Fleet, stack: ExitStack) -> Disk:
    # A sandbox that starts elsewhere on the machine would copy the mount, and keep it dead after a power cut.
    assert LIBC.unshare(MOUNTS) == 0, "it takes root"
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    disk, nodes = Disk("ext4", 8192), fleet.hosts + fleet.replicas
    disk.install(fleet.folder / "disks")
    stack.callback(disk.unmount)
    stack.callback(kill, *nodes)
    kill(*nodes)
    for node in nodes:
        node.argv = node.argv_elsewhere(disk.path / node.name, node.listen)
        node.disk = Path(shutil.move(node.disk, disk.path))
    subprocess.run(["sync", "--file-system", disk.path], check=True)
    for node in nodes:
        node.start()
    return disk


def plan(disk: Disk) -> Plan:
    def cut_power(injector: Injector, node: Node, loses_its_disk: bool = False) -> None:
        nodes = injector.fleet.hosts + injector.fleet.replicas
        disk.cut_power()
        kill(*nodes)
        disk.unmount()
        disk.mount()
        if loses_its_disk:
            shutil.rmtree(node.disk)
        for each in nodes:
            each.start()
        injector.be_served()

    def cut_power_and_empty(injector: Injector, node: Node) -> None:
        cut_power(injector, node, loses_its_disk=True)

    def strand_riders(injector: Injector, host: Node) -> None:
        """Its last commits reach no mirror, and its disk is lost. Only the ledger then has them."""
        hosts = injector.fleet.hosts
        with suppress(ProcessLookupError), paused(other.pid for other in hosts if other is not host):
            time.sleep(0.1)
            kill(*hosts)
        cut_power_and_empty(injector, host)

    of_any: list[Fault] = [
        Injector.kill,
        Injector.pause,
        Injector.empty,
        Injector.rewind,
        cut_power_and_empty,
    ]
    of_hosts: list[Fault] = [
        Injector.clone,
        Injector.clone_on_a_copy,
        cut_power,
        strand_riders,
        strand_riders,
    ]
    of_replicas: list[Fault] = [Injector.twin, Injector.empty_with_no_leader]
    return [(it, False) for it in of_any + of_hosts] + [(it, True) for it in of_any + of_replicas]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("keelbox", help="the program")
    parser.add_argument("folder", type=Path, help="a new folder for the fleet and the record")
    parser.add_argument("--rounds", type=int, default=1, help="how often each fault is played")
    args = parser.parse_args()
    folder = args.folder.resolve()
    with ExitStack() as stack:
        argv = [args.keelbox, "dev", "--dir", folder, "--hosts=4", "--tenants=1", "--ledger-replicas=3"]
        dev = stack.enter_context(subprocess.Popen(argv, start_new_session=True, stdout=subprocess.DEVNULL))
        stack.callback(kill_group, dev)
        while not (folder / "cluster.json").exists():
            assert dev.poll() is None
            time.sleep(0.1)
        fleet = Fleet(args.keelbox, folder, stack)
        disk = move_to_an_image(fleet, stack)
        fleet.await_whole()
        hosts = [*fleet.cluster["hosts"], {"name": "clone", "listen": fleet.clone_listen}]
        run = Run(fleet.cluster | {"hosts": hosts}, args.keelbox, folder / "record", multiprocessing.Event())
        run.out.mkdir()
        loads = []
        for login in [run.create() for _ in range(4)]:
            insist(run.client(login), lambda it: it.call("XGROUP", "CREATE", "stream", "g", 0, "MKSTREAM"))
            loads.append(multiprocessing.Process(target=load, args=(run, login)))
            loads[-1].start()
            stack.callback(loads[-1].kill)
        play(plan(disk) * args.rounds, Injector(fleet, run))
        run.stop.set()
        for process in loads:
            process.join()
    verdict = subprocess.call([sys.executable, HERE / "apps_check.py", run.out])
    raise SystemExit(verdict or any(process.exitcode for process in loads))


if __name__ == "__main__":
    main()
