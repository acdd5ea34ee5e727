"""Stock clients with their retries off, and the record of what they sent and got back."""

import json
import random
import secrets
import socket
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import boto3
import redis
import urllib3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

TIMEOUT = 6
BROKEN = (redis.ConnectionError, redis.TimeoutError, BotoCoreError, urllib3.exceptions.HTTPError, OSError)
Event = dict[str, Any]
Command = tuple[str | int, ...]


@dataclass(frozen=True)
class Login:
    name: str
    secret: str


def reserve_address(stack: ExitStack) -> str:
    holder = stack.enter_context(socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return f"127.0.0.1:{holder.getsockname()[1]}"


def judge(error: Exception) -> tuple[str, str]:
    """The error's cause, and whether the documents say that a write took effect: "no" or "maybe"."""
    if isinstance(error, ClientError):
        answer = error.response["ResponseMetadata"]
        cause = f"{answer['HTTPStatusCode']} {error.response['Error'].get('Code')}"
        if answer["HTTPStatusCode"] == 503:
            cause = answer["HTTPHeaders"].get("x-keelbox-error", "503 without a cause")
    elif isinstance(error, redis.AuthenticationError):
        # redis-py also raises this for any other answer to AUTH.
        cause = f"WRONGPASS {error}" if str(error)[:1].islower() else str(error)
    elif isinstance(error, redis.BusyLoadingError):
        # A login's error, from which redis-py has taken the word LOADING.
        cause = str(error)
    elif isinstance(error, redis.ResponseError):
        cause = f"{getattr(error, 'status_code', None) or ''} {error}".strip()
    else:
        cause = f"BROKEN {type(error).__name__}"
    return cause, "maybe" if cause.startswith(("UNKNOWN", "BROKEN")) else "no"


class Client:
    """One thread's connections. It changes to a random host after a failure, and now and then."""

    def __init__(self, cluster: dict[str, Any], login: Login, path: Path) -> None:
        self.cluster, self.login, self.path = cluster, login, path
        self._file = path.open("a", buffering=1)
        self._connection: Any = None
        self._stores: dict[str, Any] = {}
        self._session = boto3.Session(login.name, login.secret, region_name="anywhere")
        self.change_host()

    def change_host(self) -> None:
        if self._connection:
            self._connection.disconnect()
        self._connection, self.host = None, random.choice(self.cluster["hosts"])
        self._connection_id: str | None = None
        self.opened = 0.0

    def begin(self, subject: str, kind: str, **fields: Any) -> Event:
        where = {"tenant": self.login.name, "host": self.host["name"], "connection": self._connection_id}
        times = {"opened": self.opened, "sent": time.monotonic()}
        return {**where, "subject": subject, "kind": kind, **times, **fields}

    def end(self, event: Event, error: Exception | None = None) -> None:
        if error:
            event["error"], event["outcome"] = judge(error)
        print(json.dumps({"outcome": "ok", "answered": time.monotonic(), **event}), file=self._file)

    @contextmanager
    def request(self, subject: str, kind: str, **fields: Any) -> Iterator[Event]:
        """Records the block as one request. A failure is recorded, and raised again."""
        event = self.begin(subject, kind, **fields)
        try:
            yield event
        except (redis.RedisError, ClientError, *BROKEN) as error:
            self.end(event, error)
            raise
        self.end(event)

    def connect(self) -> None:
        if self._connection:
            return
        address, port = self.host["listen"]["records"].rsplit(":", 1)
        options: dict[str, Any] = {"socket_timeout": TIMEOUT, "socket_connect_timeout": 2}
        options |= {"username": self.login.name, "password": self.login.secret, "decode_responses": True}
        options |= {"ssl_ca_certs": self.cluster["ca"], "protocol": random.choice([2, 3])}
        pool: Any = redis.ConnectionPool(redis.SSLConnection, host=address, port=int(port), **options)
        self.opened = time.monotonic()
        with self.request("connection", "open"):
            self._connection = pool.get_connection()
        self._connection_id = secrets.token_hex(6)

    def send(self, *commands: Command) -> None:
        # A bare connection never resends, but it would reconnect here if it had been closed.
        self._connection.send_packed_command(self._connection.pack_commands(commands))

    def send_slowly(self, commands: list[Command], at_once: int, pause: float) -> None:
        for start in range(0, len(commands), at_once):
            self.send(*commands[start : start + at_once])
            time.sleep(pause)

    def reply(self) -> Any:
        return self._connection.read_response()

    def pushed(self) -> Any:
        return self._connection.read_response(push_request=True)

    def call(self, *command: str | int) -> Any:
        self.send(command)
        return self.reply()

    def transact(self, *commands: Command) -> Any:
        """The reply to EXEC, whatever came before it. The caller must change host after an error."""
        self.send(("MULTI",), *commands, ("EXEC",))
        for _ in range(len(commands) + 1):
            try:
                self.reply()
            except redis.ResponseError as error:
                self.end(self.begin("connection", "queue"), error)
        return self.reply()

    @property
    def s3(self) -> Any:
        address = self.host["listen"]["files"]
        if address not in self._stores:
            config = Config(
                retries={"total_max_attempts": 1},
                connect_timeout=2,
                read_timeout=TIMEOUT,
                s3={"addressing_style": "path"},
            )
            self._stores[address] = self._session.client(
                "s3", endpoint_url=f"https://{address}", verify=self.cluster["ca"], config=config
            )
        return self._stores[address]
