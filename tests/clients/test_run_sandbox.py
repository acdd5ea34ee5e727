"""The gate is the only way out. Every socket and file that these tests try to reach is their own."""

import ctypes
import errno
import fcntl
import os
import re
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest
from programs import PATIENCE, Runner, eventually, faking, is_silent, ledger_paused, python, read_line, shell
from waiting import within

# Without this capability, root gets a user namespace as any other user does.
UNPRIVILEGED = ["setpriv", "--bounding-set=-sys_admin", "--inh-caps=-sys_admin"] if os.geteuid() == 0 else []
both_ways = pytest.mark.parametrize("wrapper", [[], UNPRIVILEGED], ids=["as is", "unprivileged"])
# From its ninth version, Landlock can refuse a socket.
HAS_LANDLOCK = ctypes.CDLL(None).syscall(444, None, 0, 1) >= 9
# Landlock is missing, as on older kernels, or says yes and does nothing.
NO_LANDLOCK = faking(dict.fromkeys(["x86_64", "aarch64"], 444), errno.ENOSYS)
IDLE_LANDLOCK = faking(dict.fromkeys(["x86_64", "aarch64"], 446), 0)
every_way = pytest.mark.parametrize(
    "wrapper",
    [[], UNPRIVILEGED, NO_LANDLOCK, [*IDLE_LANDLOCK, *UNPRIVILEGED]],
    ids=["as is", "unprivileged", "no Landlock", "unprivileged with an idle Landlock"],
)
# In a user namespace of its own, a test may mount things as any user.
PRIVATE_MOUNTS = ["unshare", "--map-root-user", "--mount", "sh", "-ec"]

ATTEMPT = """
import errno, os, socket
def attempt(action):
    try:
        action()
        print("worked")
    except OSError as error:
        print(errno.errorcode[error.errno])
"""


@pytest.fixture(params=["/tmp", "/dev/shm", "/var/tmp"])
def outside(request: pytest.FixtureRequest) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir=request.param) as folder:
        yield Path(folder)


@pytest.fixture
def true_numbers(wrapper: list[str]) -> None:
    release = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
    if release < (6, 16) and (os.geteuid() != 0 or "setpriv" in wrapper):
        pytest.skip("the manual promises a user namespace no folder's number on this kernel")


@pytest.fixture(params=["/tmp", "/dev/shm"])
def stem(request: pytest.FixtureRequest) -> Iterator[str]:
    """Begins names that lie directly in a scratch folder."""
    with tempfile.NamedTemporaryFile(dir=request.param) as file:
        yield f"{file.name}-"
        subprocess.check_call(shell(f"rm -rf {file.name}-*"))


@every_way
def test_the_machine_is_readable_and_never_changed(runner: Runner, outside: Path, wrapper: list[str]) -> None:
    """A change that seemed to work would be gone at the next run."""
    (outside / "old").write_text("before\n")
    attempts = f"""{ATTEMPT}
os.chdir("{outside}")
print(open("old").read())
attempt(lambda: open("old", "a"))
attempt(lambda: open("new", "w"))
attempt(lambda: os.unlink("old"))
attempt(lambda: os.mkdir("folder"))
"""
    for environment in [runner.environment, {**runner.environment, "HOME": str(outside)}]:
        said = runner.output(python(attempts), wrapper=wrapper, env=environment)
        assert said.split() == ["before", *["EROFS"] * 4]
    assert (outside / "old").read_text() == "before\n" and os.listdir(outside) == ["old"]


@every_way
def test_only_what_is_new_in_a_scratch_folder_can_be_changed(
    runner: Runner, stem: str, wrapper: list[str]
) -> None:
    Path(stem + "file").write_text("before")
    os.symlink(Path(stem + "file").name, stem + "link")
    os.mkdir(stem + "folder")
    attempts = f"""{ATTEMPT}
os.makedirs("{stem}new/below")
open("{stem}new/below/file", "w").close()
os.rename("{stem}new/below/file", "{stem}next")
print(open("{stem}link").read())
for name in ["{stem}file", "{stem}link"]:
    attempt(lambda: open(name, "a"))
    attempt(lambda: os.rename("{stem}next", name))
    attempt(lambda: os.unlink(name))
attempt(lambda: os.rename("{stem}new", "{stem}folder"))
"""
    for _ in range(2):
        said = runner.output(python(attempts), wrapper=wrapper)
        assert said.split() == ["before", *["EROFS", "EBUSY", "EBUSY"] * 2, "EBUSY"]
    assert not os.path.exists(stem + "new")


@every_way
def test_a_scratch_folder_follows_the_machines(runner: Runner, stem: str, wrapper: list[str]) -> None:
    """It looks without a pause, since no file may be missing or empty on its way in."""

    def put(name: str, text: str) -> None:
        Path(stem + "next").write_text(text)
        os.rename(stem + "next", stem + name)

    os.mkdir(stem + "folder")
    for name in ["replaced", "removed", "folder/file"]:
        put(name, "old")
    script = f"""{ATTEMPT}
os.chdir("{stem}folder")
print(open("file").read())
while not os.path.exists("{stem}added"):
    assert open("{stem}replaced").read() in ["old", "new"]
print(open("{stem}added").read())
while not os.path.exists("{stem}folder/pipe") or os.path.exists("{stem}removed"):
    pass
print(open("{stem}replaced").read(), *sorted(os.listdir("{stem}folder")))
attempt(lambda: open("{stem}added", "a"))
attempt(lambda: open("{stem}folder/new", "w"))
attempt(lambda: os.open("{stem}folder/pipe", os.O_WRONLY | os.O_NONBLOCK))
attempt(lambda: os.open("{stem}pipe", os.O_WRONLY | os.O_NONBLOCK))
attempt(lambda: open("{stem}folder/last"))
while not os.path.exists("{stem}folder/last"):
    pass
"""
    os.mkfifo(stem + "pipe")
    with open(stem + "pipe", "r+b", buffering=0), runner.start(python(script), wrapper=wrapper) as run:
        assert read_line(run.stdout) == "old\n"
        put("replaced", "new")
        put("added", "new")
        os.unlink(stem + "removed")
        os.rename(stem + "folder", stem + "aside")
        os.mkdir(stem + "folder")
        os.link(stem + "pipe", stem + "folder/pipe")
        said = [read_line(run.stdout).strip() for _ in range(7)]
        assert said == ["new", "new pipe", "EROFS", "EROFS", "ENXIO", "ENOENT", "ENOENT"]
        put("folder/last", "new")
        assert run.wait(PATIENCE) == 0


def is_overlaid(folder: Path) -> bool:
    return not HAS_LANDLOCK or folder.parent in (Path("/tmp"), Path("/dev/shm"))


@pytest.mark.bug("B321")
@both_ways
@pytest.mark.parametrize(
    "job",
    [
        "flock {lock} sh -c 'echo locked; read go; mkdir work'",
        "exec 5<{lock}; flock 5; echo locked; read go; mkdir work; flock -u 5; read end",
        "(flock -s 5; echo locked; read go; mkdir work) 5<{lock}; read end",
        "exec 5<{lock} 6<&0; flock 5; (echo locked; read go <&6; mkdir work) & exec 5<&-; wait; read end",
    ],
    ids=["exits", "unlocks", "closes", "hands it on"],
)
def test_a_lock_on_a_file_of_the_machines_says_nothing_early(
    runner: Runner, outside: Path, wrapper: list[str], job: str
) -> None:
    """Whoever waits for a job's lock takes its release to mean that the work is done."""
    command = shell(job.format(lock=outside / "lock"))
    with open(outside / "lock", "w") as lock, runner.start(command, wrapper=wrapper) as run:

        def is_free() -> bool:
            with suppress(BlockingIOError):
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return True
            return False

        assert read_line(run.stdout) == "locked\n" and run.stdin is not None
        is_hidden = is_free()
        assert is_hidden == is_overlaid(outside)
        with ledger_paused(runner.fleet):
            run.stdin.write(b"\n")
            assert is_hidden or not within(1, is_free), "the machine learns of work that is not anchored"
        assert within(PATIENCE, is_free)


@pytest.mark.bug("B321")
def test_a_programs_own_locks_on_a_file_of_the_machines_work_as_ever(runner: Runner, outside: Path) -> None:
    (outside / "lock").touch()
    lock = f"flock {outside}/lock"
    again = f"for turn in 1 2 3; do flock -n {outside}/lock echo free; done"
    queue = f"for turn in 1 2 3; do {lock} sh -c 'mkdir in; sleep 0.1; rmdir in; echo turn' & done; wait"
    held = f"{lock} flock -n {outside}/lock echo twice || echo held"
    assert runner.output(shell(f"{again}; {queue}; {held}")).split() == ["free"] * 3 + ["turn"] * 3 + ["held"]


def test_temporary_files_have_a_place(runner: Runner, outside: Path) -> None:
    made = runner.output(["mktemp"], env={**runner.environment, "TMPDIR": str(outside)})
    assert Path(made).parent == Path("/tmp")


@every_way
def test_the_machines_sockets_and_pipes_lead_nowhere(
    runner: Runner, outside: Path, wrapper: list[str]
) -> None:
    os.mkfifo(outside / "pipe")
    with (
        socket.create_server(str(outside / "stream"), family=socket.AF_UNIX) as stream,
        socket.create_server(f"\0{outside}", family=socket.AF_UNIX) as abstract,
        socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as datagrams,
        socket.create_server(("127.0.0.1", 0)) as tcp,
        open(os.open(outside / "pipe", os.O_RDONLY | os.O_NONBLOCK), "rb") as pipe,
    ):
        datagrams.bind(str(outside / "datagrams"))
        attempts = f"""{ATTEMPT}
attempt(lambda: socket.socket(socket.AF_UNIX).connect("{outside}/stream"))
attempt(lambda: socket.socket(socket.AF_UNIX).connect("\\0{outside}"))
attempt(lambda: socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM).sendto(b"x", "{outside}/datagrams"))
attempt(lambda: socket.create_connection({tcp.getsockname()}))
attempt(lambda: os.open("{outside}/pipe", os.O_WRONLY | os.O_NONBLOCK))
attempt(lambda: os.write({pipe.fileno()}, b"x"))
attempt(lambda: os.fstat({tcp.fileno()}))
attempt(lambda: os.kill({os.getpid()}, 0))
print(len(open("/proc/net/route").readlines()[1:]))
"""
        said = runner.output(
            python(attempts), wrapper=wrapper, pass_fds=[pipe.fileno(), tcp.fileno()]
        ).split()
        is_bound = HAS_LANDLOCK and wrapper in ([], UNPRIVILEGED) and outside.is_relative_to("/var")
        by_name, to_pipe = ["EACCES"] * 2 if is_bound else ["ECONNREFUSED", "ENXIO"]
        assert said == [by_name, "ECONNREFUSED"] * 2 + [to_pipe, "EBADF", "EBADF", "ESRCH", "0"]
        assert all(is_silent(listener) for listener in [stream, abstract, datagrams, tcp])


@both_ways
def test_the_walls_cannot_be_taken_down(runner: Runner, wrapper: list[str]) -> None:
    attempts = f"""{ATTEMPT}
import ctypes
libc = ctypes.CDLL(None, use_errno=True)
def call(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), "")
attempt(lambda: call(libc.umount2(b"/tmp", 2)))
attempt(lambda: call(libc.syscall(425, 1, ctypes.create_string_buffer(120))))  # io_uring_setup
attempt(lambda: socket.socket(socket.AF_VSOCK))
attempt(lambda: open("/proc/1/environ"))
attempt(lambda: open("/proc/1/mem"))
print(os.environ.get("KEELBOX_SECRET"))
print(*sorted(place for _, place, _, options, *_ in map(str.split, open("/proc/mounts"))
              if options.startswith("rw")))
print(*sorted(os.listdir("/dev")))
"""
    assert runner.output(python(attempts), wrapper=wrapper).splitlines() == [
        *["EPERM", "ENOSYS", "EAFNOSUPPORT", "EACCES", "EACCES", "None"],
        "/dev/pts /dev/shm /keelbox-home /tmp /volume",
        "fd full null ptmx pts random shm stderr stdin stdout tty urandom zero",
    ]


def test_input_is_no_way_out(runner: Runner) -> None:
    ours, theirs = socket.socketpair()
    with ours, theirs:
        assert (
            runner.output(python(f"{ATTEMPT}attempt(lambda: os.write(0, b'x'))"), stdin=theirs) == "EBADF\n"
        )
        assert is_silent(ours)


@both_ways
def test_sockets_work_inside(runner: Runner, wrapper: list[str]) -> None:
    script = """
import socket
paths = [(socket.AF_UNIX, f"{it}/own.socket") for it in ["/tmp", "/dev/shm", "/volume", "/keelbox-home"]]
for family, address in [*paths, (socket.AF_INET, ("127.0.0.1", 8080))]:
    with socket.create_server(address, family=family) as server, socket.socket(family) as client:
        client.connect(address)
        client.send(b"hello")
        print(server.accept()[0].recv(5).decode())
"""
    assert runner.output(python(script), wrapper=wrapper).split() == ["hello"] * 5


def test_files_that_the_machine_adds_or_replaces_are_seen(runner: Runner, outside: Path) -> None:
    (outside / "config").write_text("old")
    wait = "until [ -e go ] && grep new config; do sleep 0.1; done"
    script = f"cd {outside}; cat config; test ! -e go; echo; {wait}"
    with runner.start(shell(script)) as run:
        assert read_line(run.stdout) == "old\n"
        (outside / "next").write_text("new")
        (outside / "next").rename(outside / "config")
        (outside / "go").touch()
        assert read_line(run.stdout) == "new\n"


@pytest.mark.bug("B502")
@pytest.mark.parametrize("is_late", [False, True])
def test_files_that_the_machine_adds_are_seen_every_time(
    runner: Runner, outside: Path, is_late: bool
) -> None:
    """Each is missed first. A folder that is made after the start has an overlay of its own."""
    folder = outside.with_name(f"{outside.name}-late") if is_late else outside
    wait = "until [ -e $name ]; do sleep 0.1; done"
    each = f"for name in a b c; do test ! -e $name; echo missed; {wait}; done"
    script = f"echo up; name={folder}; {wait}; cd $name; {each}"
    with runner.start(shell(script)) as run:
        assert read_line(run.stdout) == "up\n"
        folder.mkdir(exist_ok=True)
        try:
            for name in "abc":
                assert read_line(run.stdout) == "missed\n"
                (folder / name).touch()
            assert run.wait(PATIENCE) == 0
        finally:
            if is_late:
                shutil.rmtree(folder)


@pytest.mark.root
@pytest.mark.bug("B265")
@pytest.mark.skipif(
    not HAS_LANDLOCK, reason="the manual promises it only with a Landlock that refuses sockets"
)
def test_a_replaced_file_is_seen_beside_a_mount_in_a_user_namespace(runner: Runner) -> None:
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        outside = Path(folder)
        (outside / "mounted").mkdir()
        (outside / "config").write_text("old\n")
        mount = f'mount -t tmpfs none {outside}/mounted; exec "$@"'
        wrapper = ["unshare", "--mount", "sh", "-ec", mount, "sh", *UNPRIVILEGED]
        script = f"cd {outside}; cat config; read go; sleep 3; cat config"
        with runner.start(shell(script), wrapper=wrapper) as run:
            assert read_line(run.stdout) == "old\n"
            (outside / "next").write_text("new\n")
            (outside / "next").rename(outside / "config")
            assert run.communicate(b"\n")[0] == b"new\n"


@every_way
@pytest.mark.bug("B261")
@pytest.mark.usefixtures("true_numbers")
def test_folders_keep_their_inode_numbers(runner: Runner, outside: Path, wrapper: list[str]) -> None:
    """`tar x` and `shutil.rmtree` fail if one changes. The file is seen only once the view is refreshed."""
    (outside / "folder").mkdir()
    show = f"stat -c %d:%i {outside}/folder /tmp/made-in-the-sandbox/a | xargs"
    script = f"mkdir -p /tmp/made-in-the-sandbox/a; test ! -e {outside}/go; {show}"
    script += f"; until [ -e {outside}/go ]; do sleep 0.1; done; sleep 1; {show}"
    with runner.start(shell(script), wrapper=wrapper) as run:
        before = read_line(run.stdout)
        (outside / "go").touch()
        assert len(set(before.split())) == 2 and read_line(run.stdout) == before


@pytest.mark.bug("B261")
@every_way
@pytest.mark.usefixtures("true_numbers")
def test_the_machines_files_have_their_own_inode_numbers(
    runner: Runner, outside: Path, wrapper: list[str]
) -> None:
    """With larger ones, npm's `tar` takes different files for links to one."""
    (file := outside / "file").touch()
    said = runner.output(["stat", "-c", "%i", str(file), str(outside)], wrapper=wrapper)
    assert said.split() == [str(it.stat().st_ino) for it in [file, outside]]


@every_way
def test_mounts_are_shown_with_what_is_beside_them(runner: Runner, outside: Path, wrapper: list[str]) -> None:
    (outside / "a b").mkdir()
    (outside / "file").write_text("beside\n")
    mount = f'mount -t tmpfs none "{outside}/a b"; echo within > "{outside}/a b/file"; exec "$@"'
    private = ["unshare", "--mount", "sh", "-ec"] if os.geteuid() == 0 else PRIVATE_MOUNTS
    script = f'cd {outside}; cat file "a b/file"'
    script += '; for it in "a b/file" file new; do if touch "$it" 2>/dev/null; then echo "$it"; fi; done'
    assert runner.output(shell(script), wrapper=[*private, mount, "sh", *wrapper]).split() == [
        "beside",
        "within",
    ]


@pytest.mark.parametrize(
    ("spoil", "cause"),
    [
        ("mount --bind -o nodev /dev/null /dev/fuse", "cannot open /dev/fuse"),
        ("echo 0 > /proc/sys/user/max_net_namespaces", "refuses new mount, network"),
    ],
)
def test_without_a_sandbox_nothing_starts_and_nothing_is_taken_over(
    runner: Runner, spoil: str, cause: str
) -> None:
    with runner.start(["cat"]) as first:
        assert first.stdin is not None
        first.stdin.write(b"one\n")
        assert read_line(first.stdout) == "one\n"
        wrapper = [*PRIVATE_MOUNTS, f'{spoil}; exec "$@"', "sh"]
        status, output, errors = runner.finish(["echo", "ran"], wrapper=wrapper)
        assert (status, output) == (125, b"") and "cannot set up the sandbox" in errors and cause in errors
        first.stdin.write(b"two\n")
        assert read_line(first.stdout) == "two\n"


@both_ways
def test_a_command_that_cannot_be_executed_takes_nothing_over(
    runner: Runner, tmp_path: Path, wrapper: list[str]
) -> None:
    true = Path("/bin/true").read_bytes()
    programs = {
        "no-interpreter": (b"#!/no/such/interpreter\n", 127),
        "no-loader": (true.replace(b"/ld-", b"/no-", 1), 127),
        "other-machine": (true[:18] + b"\xff\x7f" + true[20:], 126),
        "no-format": (b"\0\1\2", 126),
    }
    cases = {"/no/such/program": 127, "no-such-program": 127, "/etc/passwd": 126, str(tmp_path): 126}
    for name, (content, status) in programs.items():
        (tmp_path / name).write_bytes(content)
        (tmp_path / name).chmod(0o755)
        cases[str(tmp_path / name)] = status
    (tmp_path / "dangling").symlink_to("/no/such/program")
    cases[str(tmp_path / "dangling")] = 127
    cases |= {f"./{name}": status for name, (_, status) in programs.items()}
    cases |= {"./missing": 127, "/volume/a/b": 127, "./dangling": 127, "./plain": 126, "/volume": 126}
    environment = {**runner.environment, "PATH": "/usr/bin:/bin:."}
    with runner.start(shell(f"cp -P {tmp_path}/* .; echo true > plain; exec cat")) as first:
        assert first.stdin is not None
        first.stdin.write(b"one\n")
        assert read_line(first.stdout) == "one\n"
        for program, expected in cases.items():
            status, _, errors = runner.finish([program], wrapper=wrapper, env=environment)
            assert status == expected and f"cannot run {program}" in errors
            first.stdin.write(b"still\n")
            assert read_line(first.stdout) == "still\n", program


@both_ways
def test_a_command_in_the_volume_is_found_and_runs_once(
    runner: Runner, tmp_path: Path, wrapper: list[str]
) -> None:
    runner.output(shell("cp /bin/sh own-sh"))
    (tmp_path / "link").symlink_to("/volume/own-sh")
    script = "echo ran >> /tmp/runs-of-$0; cat /tmp/runs-of-$0"
    for name, interpreter in [("absolute", "/volume/own-sh"), ("relative", "own-sh")]:
        (tmp_path / name).write_text(f"#!{interpreter}\necho ran\n")
        (tmp_path / name).chmod(0o755)
        assert runner.output([str(tmp_path / name)], wrapper=wrapper) == "ran\n"
    environment = {**runner.environment, "PATH": "/usr/bin:/bin:."}
    for program in ["/bin/sh", "./own-sh", "/volume/own-sh", "own-sh", str(tmp_path / "link")]:
        said = runner.output([program, "-c", script, tmp_path.name], wrapper=wrapper, env=environment)
        assert said == "ran\n"


def test_attributes_that_root_can_set(runner: Runner) -> None:
    attempts = f"""{ATTEMPT}
open("file", "w").close()
for name in ["user.note", "security.capability", "security.note", "trusted.note"]:
    attempt(lambda: os.setxattr("file", name, bytes([0, 0, 0, 2, 1]).ljust(20, bytes(1))))
"""
    as_root = [] if os.geteuid() == 0 else ["unshare", "--map-root-user"]
    assert runner.output(python(attempts), wrapper=as_root).split() == ["worked", "worked", "EPERM", "EPERM"]


def test_every_process_dies_with_keelbox_run(runner: Runner, tmp_path: Path) -> None:
    def survivors() -> list[bytes]:
        found = subprocess.run(
            ["grep", "-lsf-", *map(str, Path("/proc").glob("[0-9]*/cmdline"))],
            input=bytes(tmp_path),
            stdout=subprocess.PIPE,
            check=False,
        )
        return found.stdout.split()

    with runner.start(shell(f"setsid sh -c 'sleep 600; : {tmp_path}' & echo up; wait")) as run:
        assert read_line(run.stdout) == "up\n" and survivors()
    eventually(lambda: not survivors())


@pytest.mark.skipif(os.geteuid() != 0, reason="every other test then runs as an ordinary user")
def test_an_ordinary_user_gets_a_volume_of_its_own(runner: Runner) -> None:
    script = "echo x >> file; touch /tmp/own; stat -c '%u %s' file; grep CapEff /proc/self/status"
    with runner.as_user(1234, shell(script), "--connect=9000=127.0.0.1:9") as (wrapper, argv):
        for size in ["2", "4"]:
            said = subprocess.check_output([*wrapper, *argv], env=runner.environment, text=True).split()
            assert said == ["1234", size, "CapEff:", "0" * 16]


@pytest.mark.bug("B879")
@pytest.mark.parametrize("restarts", [True, False], ids=["SA_RESTART", "no SA_RESTART"])
def test_a_signal_fails_an_unlock_only_with_eintr_and_without_sa_restart(
    runner: Runner, restarts: bool
) -> None:
    source = f"""
import ctypes, fcntl, os, signal
flock, lock = ctypes.CDLL(None, use_errno=True).flock, os.open("lock", os.O_RDWR | os.O_CREAT)
signal.signal(signal.SIGALRM, lambda *_: None)
signal.siginterrupt(signal.SIGALRM, not {restarts})
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
errors = {{ctypes.get_errno() for _ in range(5000) if flock(lock, fcntl.LOCK_UN)}}
signal.setitimer(signal.ITIMER_REAL, 0)
print(*errors)
"""
    assert set(map(int, runner.output(python(source)).split())) <= (set() if restarts else {errno.EINTR})


@pytest.mark.bug("B321")
def test_a_lock_to_read_shows_at_once_and_no_output_does(runner: Runner, outside: Path) -> None:
    source = f"import fcntl; it = open('{outside}/lock'); print('ready'); input()\n"
    source += "open('work', 'w'); fcntl.lockf(it, fcntl.LOCK_SH); print('done'); input()"
    with open(outside / "lock", "w") as lock, runner.start(python(source)) as run:

        def is_locked() -> bool:
            with suppress(BlockingIOError):
                fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                fcntl.lockf(lock, fcntl.LOCK_UN)
                return False
            return True

        assert read_line(run.stdout) == "ready\n" and run.stdin is not None
        with ledger_paused(runner.fleet):
            run.stdin.write(b"\n")
            assert is_overlaid(outside) or within(PATIENCE, is_locked)
            assert is_silent(run.stdout, 0.5)


@pytest.mark.bug("B321")
def test_a_reader_of_a_named_pipe_shows_at_once_and_no_output_does(runner: Runner, outside: Path) -> None:
    os.mkfifo(pipe := outside / "pipe")
    source = "import os; print('ready'); input(); open('work', 'w')\n"
    source += f"os.open('{pipe}', os.O_NONBLOCK); print('done'); input()"

    def has_reader() -> bool:
        with suppress(OSError):
            os.close(os.open(pipe, os.O_WRONLY | os.O_NONBLOCK))
            return True
        return False

    with runner.start(python(source)) as run:
        assert read_line(run.stdout) == "ready\n" and run.stdin is not None
        with ledger_paused(runner.fleet):
            run.stdin.write(b"\n")
            assert is_overlaid(outside) or within(PATIENCE, has_reader)
            assert is_silent(run.stdout, 0.5)


@pytest.mark.root
@pytest.mark.bug("B2340")
def test_nothing_lies_above_the_root_if_the_machines_was_mounted_over(runner: Runner, tmp_path: Path) -> None:
    wrapper = ["unshare", "--mount", *shell('mount -t tmpfs none /; exec "$@"'), "sh"]
    attempt = f"{ATTEMPT}attempt(lambda: os.mkdir('/..{tmp_path}/new'))"
    assert runner.output(python(attempt), wrapper=wrapper) == "EROFS\n" and not os.listdir(tmp_path)
