"""However a disk has filled, a delete works and makes room, and nothing that was acknowledged is lost.

Each seed picks a filesystem, what tenants fill it with, what else happens to it, and how much they delete.
`FULL_DISK_SEEDS=100..120` runs other seeds.
"""

import itertools
import os
import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest
from bucket import Bucket
from disks import MIB, Disk
from fleet import Tenant
from lab import Lab, Labs
from programs import Runner, python
from waiting import eventually, within

pytestmark = [pytest.mark.root, pytest.mark.timeout(400)]
SEEDS = range(*map(int, os.environ.get("FULL_DISK_SEEDS", "0..4").split("..")))
MISHAPS = ["nothing", "no inodes", "filled once", "filled again and again"]

FILL = """
import errno, itertools, os
for number in itertools.count():
    try:
        with open(str(number), 'wb', buffering=0) as file:
            file.write(b'x' * (256 << 10))
    except OSError as error:
        assert error.errno == errno.ENOSPC
        print(number)
        break
"""


class Values:
    """One tenant's records or objects, some of which have copies."""

    def __init__(self, lab: Lab, tenant: Tenant, rng: random.Random, are_objects: bool) -> None:
        self.lab, self.tenant, self.bucket = lab, tenant, Bucket(lab, tenant) if are_objects else None
        self.size = rng.choice([300_000, 700_000] if are_objects else [2000, 20_000, 100_000])
        self.copies, self.noise = rng.choice([0, 1, 4]), rng.randbytes(self.size)
        self.kept: dict[str, int] = {}
        self.numbers = itertools.count()

    def value(self, number: int) -> bytes:
        return b"%010d" % number + self.noise[10:]

    def add(self) -> bool:
        numbers = [next(self.numbers) for _ in range(1 if self.bucket else 500_000 // self.size)]
        if self.bucket:
            is_stored = self.bucket.put(str(numbers[0]), self.value(numbers[0])).status == 200
        else:
            words = [word for it in numbers for word in (b"%d" % it, self.value(it))]
            is_stored = self.lab.ask(self.tenant, "MSET", *words) == "OK"
        if is_stored:
            self.kept |= {str(it): it for it in numbers}
            for copy in range(self.copies if self.bucket and numbers[0] % 3 == 0 else 0):
                key, source = f"copy{copy}-{numbers[0]}", {"x-amz-copy-source": f"/bucket/{numbers[0]}"}
                if self.bucket and self.bucket.call("PUT", key, headers=source).status == 200:
                    self.kept[key] = numbers[0]
        return is_stored

    def fill(self) -> None:
        while within(2, self.add, pause=0.3):
            pass

    def delete(self, every: int) -> int:
        """Deletes values that have no copy, thinly spread. Returns their size."""
        keys = [key for key, number in self.kept.items() if number % 3][::every]
        if bucket := self.bucket:
            for key in keys:
                eventually("it is deleted", lambda: bucket.call("DELETE", key).status == 204)  # noqa: B023
        else:
            for first in range(0, len(keys), 100):
                self.lab.insist(self.tenant, "DEL", *keys[first : first + 100])
        return sum(self.size for key in keys if self.kept.pop(key))

    def check(self) -> None:
        for key in self.kept if self.bucket else []:
            assert self.bucket and self.bucket.call("GET", key) == (200, self.value(self.kept[key]))
        with closing(self.lab.connect(self.tenant)) as client:
            keys = [] if self.bucket else list(self.kept)
            for some in (keys[first : first + 20] for first in range(0, len(keys), 20)):
                assert client("MGET", *some) == [self.value(self.kept[key]) for key in some]


def take_every_inode(lab: Lab, host: str) -> None:
    (other := lab.disk(host) / "other").mkdir()
    with suppress(OSError):
        for number in range(5000):
            (other / str(number)).touch()


@pytest.mark.parametrize("seed", SEEDS)
def test_a_delete_works_and_makes_room(labs: Labs, seed: int) -> None:
    rng, mishap = random.Random(seed), MISHAPS[seed % len(MISHAPS)]
    kind, hosts = rng.choice(["ext4", "tmpfs"]), rng.choice([1, 3])
    inodes = ("-N", "2000") if kind == "ext4" else ("nr_inodes=2000",)
    disks = {f"host-{number}": Disk(kind, rng.randrange(150, 200), *inodes) for number in range(hosts)}
    print(kind, hosts, mishap)
    lab = labs.start(hosts=hosts, tenants=3, disks=disks)
    stores = [Values(lab, tenant, rng, are_objects=bool(n)) for n, tenant in enumerate(lab.tenants[:2])]
    runner = Runner(lab, lab.tenants[2])
    runner.output(["true"])
    for store in stores * 40:
        eventually("there is room at first", store.add)
    with ThreadPoolExecutor() as pool:
        filling = [pool.submit(store.fill) for store in stores]
        files = int(runner.output(python(FILL)))
        [it.result() for it in filling]

    for host, disk in disks.items():
        if mishap == "no inodes":
            take_every_inode(lab, host)
        elif mishap == "filled once":
            disk.fill()
        elif mishap == "filled again and again":
            script = 'while :; do head -c 1M /dev/zero >>"$0" 2>&-; sleep 0.01; done'
            labs.callback(lab.spawn("sh", "-c", script, disk.path / "filler").kill)
    if rng.random() < 0.5:
        lab.kill(*lab.hosts)
        lab.start(*lab.hosts)

    before = {host: sum(lab.held(host, tenant) for tenant in lab.tenants) for host in disks}
    freed = sum(store.delete(rng.choice([1, 2, 6])) for store in stores)
    doomed = [str(number) for number in range(0, files, rng.choice([1, 2, 9]))]
    runner.output(["rm", "-f", *doomed])
    freed += len(doomed) * (256 << 10)

    def has_come_back(host: str) -> bool:
        # Each tenant may keep a thirty-second of its size.
        kept = before[host] - freed + before[host] // 32 + 2 * MIB
        return sum(lab.held(host, tenant) for tenant in lab.tenants) < kept

    def takes_writes() -> bool:
        return all(store.add() for store in stores)

    # Cleaning stops as soon as the disk is no longer full.
    eventually("room comes back", lambda: any(map(has_come_back, disks)) or takes_writes(), 120)
    for store in stores:
        store.check()
    sizes = "import os; print(sum(os.path.getsize(it) == 256 << 10 for it in os.listdir()))"
    assert int(runner.output(python(sizes))) == files - len(doomed)
