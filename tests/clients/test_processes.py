"""No test signals, or waits for, a stranger that has been given the id of one of its nodes."""

import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

import pytest
from lab import Labs
from processes import Pid
from waiting import eventually


def give_next(number: int) -> None:
    eventually("the id is free", lambda: not Path(f"/proc/{number}").exists())
    Path("/proc/sys/kernel/ns_last_pid").write_text(str(number - 1))


def reuse_the_ids_of_two_hosts(folder: Path) -> None:
    assert os.getpid() == 1, "it may choose ids only in a namespace of its own"
    with Labs(folder) as labs:
        lab = labs.start("--ledger-replicas=1", hosts=2, tenants=0)
        lab.kill(*lab.replicas)
        lab.signal(signal.SIGKILL, *lab.hosts)
        eventually("the hosts end", lambda: not any(map(lab.is_running, lab.hosts)))
        first, second = (host["pid"] for host in lab.hosts.values())
        give_next(first)
        stranger = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        give_next(second)
        (thread := threading.Thread(target=threading.Event().wait, daemon=True)).start()
        assert (stranger.pid, thread.native_id) == (first, second)
    assert stranger.communicate(b"alive")[0] == b"alive"


@pytest.mark.bug("B671")
@pytest.mark.root
def test_the_end_of_a_lab_spares_those_that_have_got_its_nodes_ids(tmp_path: Path) -> None:
    unshare = ["unshare", "--pid", "--mount-proc", "--kill-child"]
    subprocess.run([*unshare, sys.executable, __file__, tmp_path], check=True)


def test_a_saved_id_means_only_the_process_that_had_it(tmp_path: Path) -> None:
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        (file := tmp_path / "pid").write_text(f"{process.pid} 0")
        with pytest.raises(ProcessLookupError):
            Pid.load(file).kill()
        Pid(process.pid).save(file)
        assert Pid.load(file).is_running()
        Pid.load(file).kill()
        assert not Pid.load(file).is_running() and process.poll() == -signal.SIGKILL


if __name__ == "__main__":
    reuse_the_ids_of_two_hosts(Path(sys.argv[1]))
