"""A volume is part of its tenant: under its quota, in its backups, and refused with it."""

import os
import re
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from fleet import KEELBOX, running
from programs import PATIENCE, Runner, eventually, is_silent, ledger_paused, python, read_line, shell

MIB = 1 << 20
LOST = 75


def used_bytes(runner: Runner) -> int:
    source = "import os; it = os.statvfs('.'); print((it.f_blocks - it.f_bfree) * it.f_frsize)"
    return int(runner.output(python(source), "--volume", "other"))


def is_running(name: str) -> bool:
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if (process / "cmdline").read_bytes().startswith(name.encode()):
                return True
    return False


def test_a_full_quota_fails_the_call_itself_and_a_delete_makes_room(runner: Runner) -> None:
    runner.fleet.admin("tenant", "set-quota", runner.tenant.name, "32MiB")
    source = """
import errno, os
def fill(name):
    file = os.open(name, os.O_CREAT | os.O_WRONLY)
    try:
        while True:
            os.write(file, b'x' * 65536)
    except OSError as error:
        assert error.errno == errno.ENOSPC
    os.close(file)
    return os.stat(name).st_size
space = os.statvfs('.')
assert space.f_blocks * space.f_frsize == 32 << 20
try:
    os.posix_fallocate(os.open('reserved', os.O_CREAT | os.O_WRONLY), 0, 33 << 20)
except OSError as error:
    print(error.errno)
print(fill('first'))
os.unlink('first')
print(fill('second'))
"""
    errno, first, second = map(int, runner.output(python(source)).split())
    assert errno == 28 and 31 * MIB < first < 32 * MIB and 31 * MIB < second < 32 * MIB
    assert runner.output(shell("tr -d x < second | wc -c; wc -c < second")).split() == ["0", str(second)]


def test_a_write_that_succeeded_is_kept_though_records_took_its_room(runner: Runner) -> None:
    runner.fleet.admin("tenant", "set-quota", runner.tenant.name, "8MiB")
    script = "echo ready; read _; head -c 6M /dev/zero > kept; echo done; exec -a $0 sleep 600"
    with runner.start(["bash", "-ec", script, f"written-{os.getpid()}"]) as program:
        assert read_line(program.stdout) == "ready\n" and program.stdin
        # It hears nothing of the records until its write has returned.
        program.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        runner.fleet.redis(runner.tenant).mset({str(key): bytes(MIB) for key in range(6)})
        with ledger_paused(runner.fleet):
            program.send_signal(signal.SIGCONT)
            program.stdin.write(b"\n")
            eventually(lambda: is_running(f"written-{os.getpid()}"))
        assert read_line(program.stdout) == "done\n"
    assert runner.output(shell("wc -c < kept; ! echo x >> kept; rm kept; echo x > new")) == f"{6 * MIB}\n"


def test_space_comes_back_from_open_files_of_a_killed_program_and_from_a_deleted_volume(
    runner: Runner,
) -> None:
    script = "head -c 20M /dev/zero | tee kept > gone; exec 3< gone; rm gone; wc -c <&3; exec sleep 600"
    with runner.start(shell(script)) as program:
        assert read_line(program.stdout) == f"{20 * MIB}\n"
    assert used_bytes(runner) > 40 * MIB
    with runner.start(shell("ls; exec sleep 600")) as program:
        assert read_line(program.stdout) == "kept\n"
        eventually(lambda: used_bytes(runner) < 21 * MIB)
        subprocess.run(
            [KEELBOX, "volume", "delete", *runner.login, "main", "--yes"], env=runner.environment, check=True
        )
        assert program.wait(PATIENCE) == LOST
        assert "deleted" in read_line(program.stderr)
    assert used_bytes(runner) < MIB


def test_a_program_waits_when_too_much_is_not_anchored(runner: Runner) -> None:
    with runner.start(shell("echo ready; read _; head -c 400M /dev/zero > large; wc -c < large")) as program:
        assert read_line(program.stdout) == "ready\n" and program.stdin
        with ledger_paused(runner.fleet):
            program.stdin.write(b"\n")
            assert is_silent(program.stdout, 3)
            peak = re.search(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{program.pid}/status").read_text())
            assert peak and int(peak[1]) < 300 << 10
        assert read_line(program.stdout) == f"{400 * MIB}\n"


def test_a_restore_brings_the_volume_back_and_ends_its_program(runner: Runner, tmp_path: Path) -> None:
    """The backup has this very session, with all its changes, and it must end all the same."""
    name, backup = runner.tenant.name, str(tmp_path / "backup")
    restore = [str(KEELBOX), "--config", runner.fleet.cluster["admin_config"], "tenant", "restore", name]

    def is_restored() -> bool:
        asked = subprocess.run([*restore, "--from", backup], capture_output=True, text=True)
        request = re.search(r"authorise-restore (\S+)", asked.stdout + asked.stderr)
        assert request, asked
        token = subprocess.check_output([KEELBOX, "authorise-restore", request[1]], env=runner.environment)
        # The tenant's own commits void a token.
        return (
            subprocess.run([*restore, "--from", backup, "--authorisation", token.split()[-1]]).returncode == 0
        )

    with runner.start(shell("mkdir d; seq 200000 | tee ~/f > d/f; cksum d/f; exec sleep 600")) as program:
        checksum = read_line(program.stdout)
        runner.fleet.admin("tenant", "backup", name, "--out", backup)
        runner.output(shell("echo later > f"), "--volume", "later")
        eventually(is_restored)
        assert program.wait(PATIENCE) == LOST
        assert "restored from a backup" in read_line(program.stderr)
    assert runner.output(shell("cmp ~/f d/f; cksum d/f")) == checksum
    assert runner.output(["ls"], "--volume", "later") == ""


def test_a_refusal_ends_the_program(tmp_path: Path) -> None:
    with running(tmp_path, "--hosts", "1", "--tenants", "1", "--ledger-replicas", "1") as fleet:
        runner, [host] = Runner(fleet, fleet.tenants[0]), fleet.hosts.values()
        with runner.start(shell("echo kept > f; echo ready; exec sleep 600")) as program:
            assert read_line(program.stdout) == "ready\n"
            host["pid"].kill()
            shutil.rmtree(host["disk"])
            with subprocess.Popen(host["argv"], stderr=subprocess.DEVNULL) as emptied:
                try:
                    assert program.wait(PATIENCE) == LOST
                finally:
                    emptied.kill()
            assert "the tenant is refused" in read_line(program.stderr)


def test_a_large_file_is_written_and_cut_through_the_loss_of_its_host(tmp_path: Path) -> None:
    """Cutting leaves garbage for the owner to collect, which must read as zeros and may be written over."""
    blocks = "import os, random\nblock = lambda n: random.Random(n).randbytes(4096) * 256\n"
    write = """
file = os.open('large', os.O_CREAT | os.O_WRONLY)
for n in range(200):
    os.write(file, block(n))
    if n == 20:
        print('under way', flush=True)
        input()
os.ftruncate(file, (100 << 20) + 5)
for n in range(102, 200, 2):
    os.pwrite(file, block(1000 + n)[7:], n << 20)
"""
    check = """
file = open('large', 'rb')
for n in range(199):
    kept = block(n) if n < 100 else block(n)[:5] if n == 100 else b'' if n % 2 else block(1000 + n)[7:]
    assert file.read(1 << 20) == (kept.ljust(1 << 20, b'\\0') if n < 198 else kept), n
"""
    with running(tmp_path, "--hosts", "3", "--tenants", "1") as fleet:
        runner = Runner(fleet, fleet.tenants[0])
        with runner.start(python(blocks + write)) as program:
            assert read_line(program.stdout) == "under way\n" and program.stdin
            program.stdin.write(b"\n")
            time.sleep(0.1)
            fleet.hosts[runner.tenant.host]["pid"].send_signal(signal.SIGKILL)
            assert program.wait(2 * PATIENCE) == 0
        runner.output(python(blocks + check))
    shutil.rmtree(tmp_path)
