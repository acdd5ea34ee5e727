"""Administrators' orders, by the command line or by the API, and the record of each."""

import hashlib
import http.client
import json
import random
import re
import subprocess
import sys
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from record import PATIENCE, Run
from steps import new_id
from stock import Event, reserve_address

sys.path.append(str(Path(__file__).parents[1] / "clients"))
from api import Api, serving, token_of

# For each order: its command, its request, and the fields of that request's body.
FORMS = {
    "create": ("tenant create {name} --idempotency-key {key}", "POST /tenants", "name"),
    "clone": ("tenant clone {source} --as {name}", "POST /tenants/{source}/clone", "name"),
    "delete": ("tenant delete {name} --yes", "DELETE /tenants/{name}", ""),
    "tenants": ("tenant list", "GET /tenants", ""),
    "show": ("tenant show {name}", "GET /tenants/{name}", ""),
    "audit": ("audit {name}", "GET /tenants/{name}/audit", ""),
    "quota": ("tenant set-quota {name} {quota_bytes}B", "PUT /tenants/{name}/quota", "quota_bytes"),
    "move": ("tenant move {name} --to {host}", "POST /tenants/{name}/move", "host"),
    "rotate": ("tenant rotate-secret {name}", "POST /tenants/{name}/rotate-secret", ""),
    "suspend": ("tenant suspend {name}", "POST /tenants/{name}/suspend", ""),
    "resume": ("tenant resume {name}", "POST /tenants/{name}/resume", ""),
    "add": ("tenant credential add {name} {label}", "POST /tenants/{name}/credentials", "label read_only"),
    "revoke": ("tenant credential revoke {name} {label}", "DELETE /tenants/{name}/credentials/{label}", ""),
    "credentials": ("tenant credential list {name}", "GET /tenants/{name}/credentials", ""),
    # The API issues no operator, and gives no file.
    "issue": ("admin issue {label} --role {role} --out {out}", "", ""),
    "dismiss": ("admin revoke {label}", "POST /admins/{label}/revoke", "with_issued"),
}
SWITCHES = {
    ("read_only", True): "--read-only",
    ("with_issued", True): "--with-issued",
    ("with_issued", False): "--keep-issued",
}
# After these, a change may still take effect.
DOUBTS = ("unavailable", "broken")
SECRET = re.compile(r"\b[0-9a-f]{40}\b")


@dataclass(frozen=True)
class Administrator:
    label: str
    role: str
    config: Path
    token: str


class Office:
    """Two processes serve the API. Each order goes to one of them, or to the command line."""

    def __init__(self, run: Run, stack: ExitStack) -> None:
        self.run, self.stack = run, stack
        config = Path(run.cluster["admin_config"])
        self.apis: list[Api] = []
        self.chief = Administrator("admin", "operator", config, token_of(Path(run.keelbox), config))
        self.server = self.issue("viewer")
        self.apis = [self.serve(reserve_address(stack)) for _ in range(2)]

    def serve(self, address: str) -> Api:
        return self.stack.enter_context(serving(Path(self.run.keelbox), self.server.config, listen=address))

    def restart_an_api(self) -> None:
        number = random.randrange(len(self.apis))
        self.apis[number].process.kill()
        self.apis[number].process.wait()
        self.apis[number] = self.serve(self.apis[number].address)

    def command(self, by: Administrator, kind: str, fields: Event) -> Any:
        words = FORMS[kind][0].format(**fields).split()
        words += [switch for (name, value), switch in SWITCHES.items() if fields.get(name) == value]
        argv = [self.run.keelbox, "--config", str(by.config), *words, "--json"]
        return json.loads(subprocess.run(argv, capture_output=True).stdout)

    def request(self, by: Administrator, kind: str, fields: Event) -> Any:
        method, path = FORMS[kind][1].format(**fields).split()
        body = {name: fields[name] for name in FORMS[kind][2].split()} | fields.get("bad", {})
        headers = {"Authorization": f"Bearer {by.token}"}
        headers |= {"Idempotency-Key": fields["key"]} if kind == "create" else {}
        try:
            return random.choice(self.apis).call(method, f"/v1{path}", body or None, headers).body
        except (OSError, http.client.HTTPException) as error:
            return {"error": {"code": "broken", "message": repr(error)}}

    def attempt(self, by: Administrator, kind: str, way: str = "", **fields: Any) -> tuple[Event, Any]:
        """The record has only a hash of each secret in the reply."""
        way = way or random.choice(["command", "api", "api"] if FORMS[kind][1] else ["command"])
        event = {"tenant": fields.get("name", ""), "subject": "order", "kind": kind, "fields": fields}
        event |= {"by": by.label, "role": by.role, "way": way, "sent": time.monotonic()}
        reply = (self.request if way == "api" else self.command)(by, kind, fields)
        text = SECRET.sub(
            lambda it: f"secret:{hashlib.sha256(it[0].encode()).hexdigest()}", json.dumps(reply)
        )
        event |= {"answered": time.monotonic(), "outcome": "ok", "reply": json.loads(text)}
        if "error" in reply:
            code = reply["error"]["code"]
            event |= {"code": code, "outcome": "maybe" if code in DOUBTS else "no"}
        with (self.run.out / "orders.jsonl").open("ab", buffering=0) as file:
            file.write(f"{json.dumps(event)}\n".encode())
        return event, reply

    def settle(self, by: Administrator, kind: str, **fields: Any) -> Any:
        """Repeats an order until its answer leaves no doubt, as the guide says to."""
        deadline = time.monotonic() + PATIENCE
        while True:
            event, reply = self.attempt(by, kind, **fields)
            if event["outcome"] != "maybe":
                return reply
            assert time.monotonic() < deadline, event
            time.sleep(0.1)

    def order(self, kind: str, **fields: Any) -> Any:
        return self.settle(self.chief, kind, **fields)

    def issue(self, role: str, by: Administrator | None = None) -> Administrator:
        """A label is given out once, so each try has a new one."""
        deadline = time.monotonic() + PATIENCE
        while True:
            label = f"{role}-{new_id()}"
            out = self.chief.config.with_name(f"{label}.toml")
            event, _ = self.attempt(by or self.chief, "issue", label=label, role=role, out=str(out))
            if event["outcome"] == "ok":
                return Administrator(label, role, out, token_of(Path(self.run.keelbox), out))
            assert time.monotonic() < deadline, event
