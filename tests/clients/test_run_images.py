"""`--rootfs` runs an image, here one of BusyBox. Every file and socket that they aim at is their own."""

import importlib
import os
import re
import shutil
import socket
import stat
import subprocess
import sys
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from fleet import KEELBOX, Fleet, running
from programs import Runner, dial, free_port, is_silent, ledger_paused, read_line, shell
from test_run_control import IDLE, Control
from test_run_sandbox import IDLE_LANDLOCK, NO_LANDLOCK, both_ways

pytestmark = pytest.mark.needs("busybox")


@pytest.fixture(scope="module")
def fleet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Fleet]:
    """These tests pause the ledger, so they keep off the shared fleet."""
    with running(tmp_path_factory.mktemp("images"), "--tenants", "1") as started:
        yield started


@pytest.fixture
def image(tmp_path: Path) -> Path:
    """It has no folder to mount anything on."""
    (programs := tmp_path / "an: image,/bin").mkdir(parents=True)
    busybox = shutil.copy(shutil.which("busybox") or "", programs)
    for name in set(subprocess.check_output([busybox, "--list"], text=True).split()) - {"busybox"}:
        (programs / name).symlink_to("/bin/busybox")
    return programs.parent


def add_python(image: Path) -> str:
    """Gives the image a loader and libraries. Its Python has only two modules beyond those built in."""
    python, modules = os.path.realpath(sys.executable), map(importlib.import_module, ["mmap", "_socket"])
    files = [python, *(file for it in modules if (file := getattr(it, "__file__", None)))]
    files += re.findall(r"(/\S+) \(0x", subprocess.check_output(["ldd", *files], text=True))
    for file in {os.path.normpath(it) for it in files}:
        (copy := image / file[1:]).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(file, copy)
    library = Path(os.__file__).resolve()
    shutil.copytree(library.with_name("encodings"), image / str(library.with_name("encodings"))[1:])
    shutil.copy(library, image / str(library)[1:])
    return python


def listing(folder: Path) -> dict[Path, tuple[int, int]]:
    found = [Path(at, name) for at, folders, files in os.walk(folder) for name in [".", *folders, *files]]
    return {it: (it.lstat().st_mode, it.lstat().st_ctime_ns) for it in found}


@both_ways
def test_an_image_is_the_root_and_is_never_written(runner: Runner, image: Path, wrapper: list[str]) -> None:
    before, environment = listing(image), {**runner.environment, "OPERATORS": "secret", "GIVEN": "a=b"}
    flags = f"--rootfs={image}", "--env=GIVEN", "--env=MODE=live"
    script = """
        pwd; ls /..; env | sort | grep -v -e ^SHLVL -e ^TERM; grep -c localhost /etc/hosts
        ls -A /tmp /dev/shm; head -c 3 /dev/zero | wc -c
        test -r /proc/self/status; test -d /sys/devices/system/cpu
        for place in /new /bin/busybox /etc/hosts /dev/new; do touch $place 2>&1 | grep -c Read-only; done
        echo kept | tee file ~/file /tmp/file >/dev/shm/file"""
    assert runner.output(shell(script), *flags, wrapper=wrapper, env=environment).split() == [
        "/data",
        *"bin data dev etc keelbox-home proc sys tmp".split(),
        *"GIVEN=a=b HOME=/keelbox-home MODE=live".split(),
        "PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin",
        *"PWD=/data 2 /dev/shm: /tmp: 3 1 1 1 1".split(),
    ]
    assert runner.output(shell("cat file ~/file")) == "kept\nkept\n"
    script = "pwd; echo $HOME; touch /tmp/file; ! touch /data/file"
    assert runner.output(shell(script), *flags[:1], "--no-volume", wrapper=wrapper) == "/\n/tmp\n"
    assert listing(image) == before


@both_ways
def test_no_mount_point_is_made_through_a_link(runner: Runner, image: Path, wrapper: list[str]) -> None:
    (outside := image.with_name("outside")).mkdir()
    (outside / "hosts").write_text("the machine's\n")
    for name in "data", "dev", "proc", "tmp", "keelbox-home", "etc", "absolute":
        (image / name).symlink_to(outside)
    (image / "sys").mkdir()
    (image / "sys/devices").symlink_to(outside)
    (image / "relative").symlink_to("../outside")
    (image / "var/lib").mkdir(parents=True, mode=0o751)
    (image / "var/lib/neighbour").write_text("seen\n")
    (image / "var/link").symlink_to("../../var/./lib")
    before = listing(image.parent)
    places = {
        "/data": "/data",
        "/absolute/a/b/": f"{outside}/a/b",
        "/relative/a": "/outside/a",
        "/var/link/my app": "/var/lib/my app",
    }
    # The test's folder may lie in one of the sandbox's own, where no volume can go.
    if outside.parts[1] in ("tmp", "dev"):
        del places["/absolute/a/b/"]
    for count, (mount, real) in enumerate(places.items(), 1):
        script = f"""pwd; echo >>'{mount}/file'; wc -l <file; grep -c api.test /etc/hosts
                     cat /var/link/neighbour; stat -c %a /var/lib; ! grep -qs machine /absolute/hosts"""
        flags = f"--rootfs={image}", f"--mount={mount}", "--connect=api.test:1=127.0.0.1:1"
        said = runner.output(shell(script), *flags, wrapper=wrapper)
        assert said.splitlines() == [real, str(count), "1", "seen", "751"]
    assert listing(image.parent) == before


@both_ways
def test_no_link_runs_a_file_from_outside(runner: Runner, image: Path, wrapper: list[str]) -> None:
    """Until the program has been found, `/proc/self` has the file and the descriptors of `keelbox`."""
    outside = os.open(shutil.copytree(image / "bin", image.with_name("outside"), symlinks=True), os.O_RDONLY)
    (image / "busybox").symlink_to(f"/proc/self/fd/{outside}/busybox")
    (image / "link").symlink_to("/proc/self/exe")
    (image / "script").write_text("#!/proc/self/exe --version\n")
    (image / "script").chmod(0o755)
    control = Control(image.with_name("c"))
    options: dict[str, Any] = {"wrapper": wrapper, "pass_fds": [outside]}
    for program in "/link", "/script", "/busybox":
        for flags in [], ["--no-volume"]:
            status, output, errors = runner.finish([program], f"--rootfs={image}", *flags, **options)
            assert (status, output) == (126, b"") and "Permission denied" in errors, program
    with runner.start(IDLE, f"--rootfs={image}", control.flag, **options) as run:
        assert read_line(run.stdout) == "ready\n"
        for verb in "exec", "restart":
            assert [control.finish([it], verb)[0] for it in ("/link", "/script")] == [126, 126]
        assert control.finish(shell("! ls /proc/1/fd/0/ /proc/1/root/ && ! cat /proc/1/exe"))[:2] == (0, b"")
    os.close(outside)


@pytest.mark.parametrize("wrapper", [NO_LANDLOCK, IDLE_LANDLOCK], ids=["no Landlock", "an idle Landlock"])
def test_an_image_does_not_run_without_its_guard(runner: Runner, image: Path, wrapper: list[str]) -> None:
    status, _, errors = runner.finish(["true"], f"--rootfs={image}", wrapper=wrapper)
    assert status == 125 and "--rootfs needs Landlock" in errors


@pytest.mark.root
@both_ways
def test_an_images_devices_and_pipes_lead_nowhere(runner: Runner, image: Path, wrapper: list[str]) -> None:
    os.mknod(image / "zero", stat.S_IFCHR | 0o666, os.makedev(1, 5))
    os.mkfifo(image / "pipe")
    with open(os.open(image / "pipe", os.O_RDWR), "rb", 0) as reader, socket.socket(socket.AF_UNIX) as mock:
        mock.bind(f"/proc/self/fd/{(folder := os.open(image, os.O_PATH))}/socket")
        mock.listen()
        os.close(folder)
        call = "import _socket; print(_socket.socket(1).connect_ex('/socket'))"
        script = f'head -c 1 /zero 2>&1 || true; echo early 1<>/pipe; {add_python(image)} -S -c "{call}"'
        said = runner.output(shell(script), f"--rootfs={image}", wrapper=wrapper)
        assert said == "head: /zero: Permission denied\n111\n"
        assert is_silent(reader) and is_silent(mock)


def test_a_store_through_a_mapping_is_kept_wherever_the_volume_lies(runner: Runner, image: Path) -> None:
    source = """import mmap
file = open("file", "w+b", 0); file.write(b"old"); page = mmap.mmap(file.fileno(), 0)
page[:] = b"new"; print("stored", flush=True); input()"""
    with runner.start([add_python(image), "-S", "-c", source], f"--rootfs={image}", "--mount=/my app") as run:
        assert read_line(run.stdout) == "stored\n"
    assert runner.output(["cat", "file"]) == "new"


def test_its_server_jobs_and_successor_are_behind_the_gate(runner: Runner, image: Path) -> None:
    port, control = free_port(), Control(image.with_name("c"))
    flags = f"--rootfs={image}", "--mount=/srv/www", control.flag, f"--publish=127.0.0.1:{port}=80"
    with runner.start(shell("echo first >index.html; exec httpd -f"), *flags) as run:
        dial(port).close()
        assert urllib.request.urlopen(f"http://127.0.0.1:{port}").read() == b"first\n"
        assert control.finish(shell("echo second >index.html; exec httpd -f"), "restart")[0] == 0
        script = "pwd; ls /srv; echo ${KEELBOX_SECRET-none}; read line; echo $line | tee /srv/www/file; cat"
        with control.start(shell(script)) as job, dial(port) as client:
            assert [read_line(job.stdout) for _ in range(3)] == ["/srv/www\n", "www\n", "none\n"]
            with ledger_paused(runner.fleet):
                assert job.stdin and job.stdin.write(b"held\n") and client.send(b"GET / HTTP/1.0\r\n\r\n")
                assert is_silent(client, 0.5) and is_silent(job.stdout)
            assert read_line(job.stdout) == "held\n" and client.makefile("rb").read().endswith(b"second\n")
        run.kill()
    assert runner.output(["cat", "index.html", "file"]) == "second\nheld\n"


def test_bad_flags_are_named_and_take_nothing_over(runner: Runner, image: Path) -> None:
    (image / "loop").symlink_to("loop")
    (image / "processes").symlink_to("/proc/self")
    (layers := image.with_name("layers")).mkdir()
    (layers / "oci-layout").touch()
    root = f"--rootfs={image}"
    cases = [
        ([f"--rootfs={image}/none"], 125, "No such file"),
        ([f"--rootfs={image}/bin/busybox"], 125, "unpack the image"),
        ([f"--rootfs={layers}"], 125, "an image's layers"),
        ([f"--rootfs={image}/bin"], 127, "cannot run true"),
        (["--mount=/data"], 2, "--rootfs"),
        ([root, "--mount=/data", "--no-volume"], 2, "cannot be used with"),
        ([root, "--mount=data"], 125, "a full path"),
        ([root, "--mount=/"], 125, "write a path like"),
        ([root, "--mount=/a\nb"], 125, "not plain text"),
        ([root, "--mount=/loop/a"], 125, "too many links"),
        ([root, "--mount=/processes/a"], 125, "the sandbox needs /proc"),
        ([root, "--mount=/etc"], 125, "the sandbox needs /etc/hosts"),
        ([root, "--connect=/data/a.sock=./none.sock"], 125, "the sandbox needs /data"),
        ([root, "--env=KEELBOX_SECRET"], 2, "never gets KEELBOX_SECRET"),
        ([root, "--env=NOT_SET_HERE"], 2, "NOT_SET_HERE is not set"),
    ]
    with runner.start(["cat"]) as holder:
        assert holder.stdin and holder.stdin.write(b"ready\n") and read_line(holder.stdout) == "ready\n"
        for flags, status, cause in cases:
            ended = runner.finish(["true"], *flags)
            assert ended[0] == status and cause in ended[2], (flags, ended)
        assert holder.communicate(b"still here\n") == (b"still here\n", b"")


def test_a_volume_that_must_exist_is_not_made(runner: Runner) -> None:
    runner.output(shell("echo 7 >nonce"), "--volume=signer")
    status, _, errors = runner.finish(["true"], "--volume=singer", "--must-exist")
    assert status == 125 and 'the volume "singer": there is no such volume' in errors
    listed = subprocess.check_output([KEELBOX, "volume", "list", *runner.login], env=runner.environment)
    assert listed == b"signer\n"
    with runner.start(IDLE, "--volume=signer", "--must-exist") as first:
        assert read_line(first.stdout) == "ready\n"
        assert runner.output(["cat", "nonce"], "--volume=signer", "--must-exist") == "7\n"
        assert first.wait() == 75
