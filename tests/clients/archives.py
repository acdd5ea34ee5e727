"""An archive of a lab's fleet, worked by the real commands."""

import json
import os
import subprocess
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from fleet import Tenant
from lab import LIFELINE, Lab


def tenant_in(printed: str | Mapping[str, Any]) -> Tenant:
    made = json.loads(printed) if isinstance(printed, str) else printed
    return Tenant(made["name"], made["secret"], made["host"])


def objects(folder: Path) -> dict[Path, int]:
    return {path: path.stat().st_size for path in folder.rglob("*") if path.is_file()}


@dataclass
class Archive:
    lab: Lab
    url: str
    variables: dict[str, str] = field(default_factory=dict)

    @classmethod
    def beside(cls, lab: Lab) -> "Archive":
        return cls(lab, f"file://{lab.folder}/the archive")

    @property
    def folder(self) -> Path:
        return Path(self.url.removeprefix("file://"))

    def attempt(self, *arguments: str | Path) -> "subprocess.CompletedProcess[str]":
        flag = "--to" if arguments[1] == "run" else "--from"
        return self.lab.operate(*arguments, flag, self.url, env=self.variables)

    def command(self, *arguments: str | Path) -> str:
        ran = self.attempt(*arguments)
        assert ran.returncode == 0, ran.stdout + ran.stderr
        return ran.stdout

    def failure(self, *arguments: str | Path) -> str:
        ran = self.attempt(*arguments)
        assert ran.returncode in (1, 2), ran.stdout + ran.stderr
        return ran.stdout + ran.stderr

    def once(self, *flags: str) -> str:
        return self.command("archive", "run", "--once", *flags)

    def start(self, *flags: str) -> "subprocess.Popen[bytes]":
        """As its unit starts it, with the archiver's own credential."""
        command = ["--config", str(self.lab.folder / "archiver/archiver.toml"), "archive", "run", *flags]
        environment = {**os.environ, **LIFELINE, **self.variables, "KEELBOX_ARCHIVE": self.url}
        return self.lab.spawn(self.lab.program, *command, env=environment, stdin=subprocess.PIPE)

    def listed(self, *name: str) -> Any:
        return json.loads(self.command("archive", "list", *name, "--json"))

    def recover(self, name: str, new: str, *flags: str) -> Tenant:
        return tenant_in(self.command("tenant", "recover", name, "--as", new, "--json", *flags))

    def delete(self, name: str) -> None:
        """With no archiver running."""
        ran = self.lab.operate("tenant", "delete", name, "--yes", "--archive", self.url, env=self.variables)
        assert ran.returncode == 0, ran.stdout + ran.stderr


def registered(lab: Lab) -> dict[str, Any]:
    return {it["id"]: it for it in lab.status()["archives"]}
