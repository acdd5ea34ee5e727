"""Streams, statuses, signals and terminals behave as with any wrapper."""

import fcntl
import os
import pty
import random
import select
import shlex
import signal
import socket
import struct
import subprocess
import termios
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from fleet import KEELBOX
from processes import Pid
from programs import PATIENCE, Runner, eventually, python, read_line, shell


@pytest.mark.parametrize(
    ("command", "status", "message"),
    [
        (["true"], 0, ""),
        (shell("echo oops >&2; exit 3"), 3, "oops"),
        (shell("kill -KILL $$"), 137, ""),
        (shell("sleep 600 & exit 0"), 0, ""),
        (["no-such-program"], 127, "cannot run no-such-program"),
        (["/etc/passwd"], 126, "cannot run /etc/passwd"),
    ],
)
def test_the_status_is_the_commands(runner: Runner, command: list[str], status: int, message: str) -> None:
    got, output, errors = runner.finish(command)
    assert (got, output) == (status, b"") and message in errors and bool(errors) == bool(message)


def test_a_file_named_from_the_callers_folder_gets_a_hint(runner: Runner, tmp_path: Path) -> None:
    (tmp_path / "app.sh").write_text("echo hello")
    status, _, errors = runner.finish(["sh", "app.sh"], cwd=tmp_path)
    assert status != 0 and f"did you mean {tmp_path}/app.sh" in errors
    status, _, errors = runner.finish(["./app.sh"], cwd=tmp_path)
    assert status == 127 and f"did you mean {tmp_path}/./app.sh" in errors
    assert runner.output(["sh", f"{tmp_path}/app.sh"]) == "hello\n"


def test_mistakes_are_named(runner: Runner) -> None:
    with socket.create_server(("127.0.0.1", 0)) as taken:
        address = f"127.0.0.1:{taken.getsockname()[1]}"
        for flag, secret, status, message in [
            ("--publish=8443:8080", runner.tenant.secret, 2, "like 127.0.0.1:8443=8080"),
            ("--connect=5432:db", runner.tenant.secret, 2, "like 5432=db.example.com:5432"),
            (f"--publish={address}=80", runner.tenant.secret, 125, f"cannot listen on {address}"),
            ("--volume=main", "", 125, "set KEELBOX_SECRET"),
            ("--volume=main", "wrong", 125, "cannot open the volume"),
        ]:
            got, _, errors = runner.finish(["true"], flag, env={**os.environ, "KEELBOX_SECRET": secret})
            assert got == status and message in errors, errors


def test_bytes_pass_unchanged(runner: Runner) -> None:
    sent = random.randbytes(50 << 20)
    assert runner.finish(["cat"], stdin_bytes=sent) == (0, sent, "")


def test_output_and_errors_to_one_place_stay_in_order(runner: Runner) -> None:
    script = "for i in $(seq 500); do echo out; echo err >&2; done"
    assert runner.output(shell(script), stderr=subprocess.STDOUT) == "out\nerr\n" * 500


def test_closes_are_passed_both_ways(runner: Runner) -> None:
    with runner.start(shell("exec >&-; read line")) as run:
        assert read_line(run.stdout) == "" and run.poll() is None
    with runner.start(["yes"]) as run:
        assert read_line(run.stdout) == "y\n" and run.stdout is not None
        run.stdout.close()
        assert run.wait(PATIENCE) == 128 + signal.SIGPIPE


def test_output_that_cannot_be_written_is_no_success(runner: Runner) -> None:
    with open("/dev/full", "wb") as full:
        status, _, errors = runner.finish(["echo", "hello"], stdout=full)
    assert status == 125 and "No space left" in errors


def test_signals_reach_the_command(runner: Runner) -> None:
    signals = [signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGUSR1, signal.SIGUSR2]
    script = f"""
import signal
wanted = {[*map(int, signals)]}
signal.pthread_sigmask(signal.SIG_BLOCK, wanted)
print("ready")
while True:
    print(int(signal.sigwait(wanted)))
"""
    with runner.start(python(script)) as run:
        assert read_line(run.stdout) == "ready\n"
        for number in signals:
            run.send_signal(number)
            assert read_line(run.stdout) == f"{number:d}\n"
        run.terminate()
        assert run.wait(PATIENCE) == 128 + signal.SIGTERM


class Terminal:
    def __init__(self, master: int) -> None:
        self.master = master
        self.screen = ""

    def type(self, keys: str, expected: str) -> str:
        os.write(self.master, keys.encode())
        return self.await_text(expected)

    def await_text(self, expected: str) -> str:
        """Gives what was shown before."""
        while expected not in self.screen:
            assert select.select([self.master], [], [], PATIENCE)[0], self.screen
            self.screen += os.read(self.master, 4096).decode()
        before, self.screen = self.screen.split(expected, 1)
        return before

    def resize(self, rows: int, columns: int) -> None:
        fcntl.ioctl(self.master, termios.TIOCSWINSZ, struct.pack("4H", rows, columns, 0, 0))


@contextmanager
def login_shell(runner: Runner) -> Iterator[Terminal]:
    master, slave = pty.openpty()
    # Tests that are started in the background ignore SIGINT, which a shell would pass on.
    argv = ["env", "--default-signal", "setsid", "--ctty", "bash", "--norc", "--noediting", "+o", "history"]
    environment = {**runner.environment, "PS1": "outer> "}
    with subprocess.Popen(argv, stdin=slave, stdout=slave, stderr=slave, env=environment):
        try:
            yield Terminal(master)
        finally:
            os.close(slave)
            os.close(master)


@pytest.mark.bug("B263")
def test_a_program_that_has_redirected_all_its_streams_still_has_its_terminal(runner: Runner) -> None:
    script = "exec >log 2>&1 </dev/null; sleep 1; seq 20000 >/dev/tty; read a </dev/tty; echo $a$a >/dev/tty"
    with login_shell(runner) as terminal:
        terminal.type(shlex.join(runner.argv(shell(script))) + "\n", "19999\r\n20000\r\n")
        terminal.type("twice\n", "twicetwice")
        terminal.type("", "outer> ")


@pytest.mark.bug("B1120")
@pytest.mark.parametrize("redirection", [">log", ">log 2>&1", "2>/dev/null | cat >log"])
def test_a_password_is_hidden_wherever_the_output_goes(
    runner: Runner, tmp_path: Path, redirection: str
) -> None:
    run = shlex.join(runner.argv(python("import getpass; print(getpass.getpass().upper())")))
    with login_shell(runner) as terminal:
        terminal.type(f"cd {tmp_path}; before=$(stty -g); {run} {redirection}; cat log\n", "Password:")
        assert "hunter" not in terminal.type("hunter\n", "HUNTER")
        terminal.type('test $before = $(stty -g); echo "same $?"\n', "same 0")


@pytest.mark.bug("B1120")
def test_a_password_is_hidden_in_a_run_that_is_brought_forward(runner: Runner) -> None:
    script = "import getpass; print(6 * 7, 'up'); input(); print(getpass.getpass().upper())"
    with login_shell(runner) as terminal:
        terminal.type(f"{shlex.join(runner.argv(python(script)))} &\n", "42 up")
        terminal.type("fg\n", "getpass")
        terminal.type("go\n", "Password:")
        assert "hunter" not in terminal.type("hunter\n", "HUNTER"), "the password was shown"


@pytest.mark.bug("B1120")
def test_a_password_is_hidden_after_a_spell_in_the_background(runner: Runner) -> None:
    script = (
        "import getpass, os, signal; signal.signal(signal.SIGCONT, lambda *_: os.write(1, b'%d on' % 42)); "
    )
    script += "print(6 * 7, 'up'); os.read(0, 9); print(getpass.getpass().upper())"
    with login_shell(runner) as terminal:
        terminal.type(f"{shlex.join(runner.argv(python(script)))}\n", "42 up")
        terminal.type("\x1a", "Stopped")
        terminal.type("bg\n", "42 on")
        terminal.type("fg\n", "getpass")
        eventually(lambda: not termios.tcgetattr(terminal.master)[3] & termios.ISIG)
        terminal.type("go\n", "Password:")
        assert "hunter" not in terminal.type("hunter\n", "HUNTER")


@pytest.mark.bug("B1124")
@pytest.mark.parametrize("is_prompt_first", [False, True])
def test_another_program_of_a_pipeline_can_ask_for_a_password(
    runner: Runner, tmp_path: Path, is_prompt_first: bool
) -> None:
    run = shlex.join(runner.argv(shell("echo $((6*7)) up >&2; echo dump; exec sleep 600")))
    run = f"sh -c 'echo $$ >pid; exec \"$@\"' sh {run}; echo $((6*7)) down >&2"
    ask = shlex.join(python("import getpass; print(getpass.getpass().upper())"))
    os.mkfifo(tmp_path / "go")

    def stop_run() -> None:
        Pid(int((tmp_path / "pid").read_text())).send_signal(signal.SIGTERM)
        terminal.type("", "42 down")

    with login_shell(runner) as terminal:
        terminal.type(f"cd {tmp_path}; before=$(stty -g)\n", "outer> ")
        if is_prompt_first:
            terminal.type(f"(cat go; {run}) | {ask}\n", "Password:")
            (tmp_path / "go").write_text("")
            terminal.type("", "42 up")
        else:
            terminal.type(f"({run}) | (read _; {ask})\n", "Password:")
            stop_run()
        assert "hunter" not in terminal.type("hunter\r", "HUNTER")
        if is_prompt_first:
            stop_run()
        terminal.type('test $before = $(stty -g); echo "same $?"\n', "same 0")


@pytest.mark.bug("B1124")
def test_a_program_in_a_pipeline_gets_the_keys_that_it_polls_for(runner: Runner) -> None:
    script = "import select; print(6 * 7, 'up'); select.select([0], [], []); print(input().upper())"
    with login_shell(runner) as terminal:
        terminal.type(f"{shlex.join(runner.argv(python(script)))} | cat\n", "42 up")
        terminal.type("word\r", "WORD")


@pytest.mark.bug("B1124")
def test_a_line_that_a_program_in_a_pipeline_waits_for_is_shown_once(runner: Runner) -> None:
    with login_shell(runner) as terminal:
        run = shlex.join(runner.argv(python("print(input().upper())")))
        terminal.type(f"{run} | tac; echo $((6*7)) down\n", "| tac")
        eventually(lambda: not termios.tcgetattr(terminal.master)[3] & termios.ECHO)
        shown = terminal.type("word\r", "42 down")
        assert (shown.count("word"), shown.count("WORD")) == (1, 1)


@pytest.mark.bug("B1242")
def test_a_long_paste_reaches_a_program_whose_output_is_redirected(runner: Runner) -> None:
    run = shlex.join(runner.argv(shell("echo $((6*7)) up >&2; sleep 0.5; exec tee notes")))
    lines = [f"line {number} of the notes, which is long enough" for number in range(3000)]
    with login_shell(runner) as terminal:
        terminal.type(f"{run} >/dev/null; echo $((6*7)) down\n", "42 up")
        paste = "\r".join([*lines, "\x04"]).encode()
        threading.Thread(target=os.write, args=[terminal.master, paste], daemon=True).start()
        terminal.await_text("42 down")
    assert runner.output(["cat", "notes"]).splitlines() == lines


@pytest.mark.bug("B1244")
def test_ctrl_c_reaches_the_foreground_job_of_a_redirected_shell(runner: Runner) -> None:
    with login_shell(runner) as terminal:
        run = shlex.join(runner.argv(["env", "PS1=in\\145r> ", "bash", "--norc"]))
        terminal.type(f"{run} >/dev/null\n", "iner> ")
        terminal.type("sh -c 'echo $((6*7)) >&2; exec sleep 600'\n", "42")
        terminal.type("\x03", "iner> ")


@pytest.mark.bug("B1244")
def test_ctrl_z_stops_the_foreground_job_of_a_redirected_shell(runner: Runner) -> None:
    with login_shell(runner) as terminal:
        run = shlex.join(runner.argv(["env", "PS1=in\\145r> ", "bash", "--norc"]))
        terminal.type(f"{run} >/dev/null\n", "iner> ")
        terminal.type("sh -c 'echo $((6*7)) >&2; exec sleep 600'\n", "42")
        assert "Stopped" in terminal.type("\x1a", "iner> ")


@pytest.mark.bug("B1244")
def test_a_redirected_program_can_take_ctrl_c_as_a_key(runner: Runner) -> None:
    source = "import os, sys, tty; tty.setraw(0); sys.stdout = sys.stderr\n"
    source += "print(6 * 7, 'up'); print([*os.read(0, 1)])"
    with login_shell(runner) as terminal:
        terminal.type(f"{shlex.join(runner.argv(python(source)))} >/dev/null\n", "42 up")
        terminal.type("\x03", "[3]")


@pytest.mark.bug("B1121")
@pytest.mark.parametrize("redirection", ["", "| cat"])
def test_keys_that_are_typed_ahead_keep_their_meaning(runner: Runner, redirection: str) -> None:
    run = shlex.join(runner.argv(python("import sys; print([sys.stdin.read()])")))
    with login_shell(runner) as terminal:
        terminal.type(f"{run} {redirection}\none\ntwo\x04\x04", r"['one\ntwo']")


def test_a_shell_inside_has_a_terminal_and_job_control(runner: Runner) -> None:
    with login_shell(runner) as terminal:
        terminal.resize(30, 100)
        terminal.type("before=$(stty -g)\n", "outer> ")
        terminal.type(shlex.join(runner.argv(["env", "PS1=in\\145r> ", "bash", "--norc"])) + "\n", "iner> ")
        terminal.type("pwd; stty size\n", "/volume\r\n30 100\r\n")
        terminal.resize(40, 120)
        terminal.type("until stty size | grep 40; do :; done\n", "40 120")
        terminal.type("sh -c 'echo $((6*7)); exec sleep 600'\n", "42")
        terminal.type("\x03", "iner> ")
        terminal.type("exit 9\n", "outer> ")
        terminal.type('echo "status $?"; test $before = $(stty -g); echo "same $?"\n', "status 9\r\nsame 0")


def test_the_outer_shell_can_suspend_resume_and_background_it(runner: Runner) -> None:
    with login_shell(runner) as terminal:
        terminal.type(shlex.join(runner.argv(["tr", "a-z", "A-Z"])) + "\none\n", "ONE")
        terminal.type("\x1a", "Stopped")
        terminal.type("fg\n", "--tenant")
        terminal.type("two\n", "TWO")
        terminal.type("\x04", "outer> ")
        background = shlex.join(runner.argv(shell("test -t 1; sleep 0.5; echo $((6*7))x")))
        terminal.type(f"{background} & wait $!; echo status $?\n", "42x\r\n")
        terminal.type("", "status 0")


def test_volumes_are_apart_and_can_be_listed_and_deleted(runner: Runner) -> None:
    def volume(*words: str) -> subprocess.CompletedProcess[str]:
        argv = [str(KEELBOX), "volume", *words, *runner.login]
        return subprocess.run(argv, env=runner.environment, capture_output=True, text=True, check=False)

    runner.output(["touch", "kept"])
    with runner.start(shell("touch gone; ls; sleep 600"), "--volume=scratch") as run:
        assert read_line(run.stdout) == "gone\n" and volume("list").stdout == "main\nscratch\n"
        assert [volume("delete", "scratch", *yes).returncode for yes in [[], ["--yes"]]] == [2, 0]
        assert run.wait(PATIENCE) == 75
    assert "no volume named" in volume("delete", "scratch", "--yes").stderr
    assert volume("list").stdout == "main\n" and runner.output(["ls"]) == "kept\n"
    assert runner.output(["ls"], "--volume=scratch") == ""
