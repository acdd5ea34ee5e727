"""A short, true record for `weather_check.py`, and a lie for each of its rules."""

from typing import Any

Event = dict[str, Any]


def at(sent: float, kind: str, tenant: str = "busy", seconds: float = 0.1, **fields: Any) -> Event:
    return {
        "tenant": tenant,
        "kind": kind,
        "sent": sent,
        "answered": sent + seconds,
        "outcome": "ok",
    } | fields


def request(sent: float, kind: str, tenant: str = "busy", **fields: Any) -> Event:
    way: Event = {"connect": 1, "connection": f"of {sent}", "place": 0, "opened": sent, "waited": 0.1}
    return at(sent, kind, tenant, **way | fields)


def rows(**changes: Any) -> Event:
    row = {"state": "serving", "reason": "", "generation": 1, "host": "one", "readers": ["one"]} | changes
    return {"rows": [row | {"name": it} for it in ("requests", "traffic", "connections")]}


CONTENTS: Event = {"log": ["a", "b", "c", "d", "e"], "writers": {"f": "e"}, "objects": {"o": "o"}}
EMPTY: Event = {"log": [], "writers": {}, "objects": {}}
TRUTH = {
    "a": request(1, "write", id="a", length=1, field="f"),
    "b": request(2, "write", id="b", outcome="maybe", error="ABANDONED"),
    "c": request(3, "write", id="c", length=3, field="f"),
    "read": request(4, "read", length=3, field="f", last="c", writer="c"),
    "copy": at(5, "copy", log=["a", "b", "c"], writers={"f": "c"}),
    "rough": at(6, "round", "", 2, spared="", may_refuse=False),
    "d": request(6, "write", id="d", outcome="maybe", error="UNKNOWN", connect=None),
    "failed": request(7, "write", id="x", outcome="no", error="TRYAGAIN"),
    "look": request(7.5, "read", length=4),
    "planned": at(9, "round", "", 2, spared="all", may_refuse=False),
    "reload": at(9, "reload", "", is_done=True),
    "e": request(10, "write", id="e", length=5, field="f"),
    "heard": at(0, "heard", seconds=12, ids=["a", "c", "e"]),
    "upload": at(1, "upload", id="o"),
    "final": at(20, "final", **CONTENTS),
    "recovered": at(21, "recovered", **CONTENTS),
    "search": at(21, "search", "", found=[]),
    "before": at(1, "status", "", **rows()),
    "after": at(11, "status", "", **rows()),
    "crowd": at(2, "crowd", "connections", working=20),
    "download": request(2, "read", "traffic", length=0, bytes=100),
    **{f"ask {it}": request(2, "read", "requests", length=0) for it in range(100)},
}
for limit in ("requests", "traffic", "connections"):
    TRUTH[limit] = at(0, "limit", limit, limit=limit, amount=20)
    TRUTH |= {f"{kind} of {limit}": at(20, kind, limit, **EMPTY) for kind in ("final", "recovered")}

LIES: list[tuple[str, dict[str, Event]]] = [
    ("ran twice", {"final": {"log": ["a", "b", "c", "d", "e", "b"]}}),
    ("never sent", {"final": {"log": ["a", "b", "c", "d", "e", "z"]}}),
    ("acknowledged write is lost", {"final": {"log": ["a", "b", "c", "d"]}}),
    ("no effect had one", {"d": {"outcome": "no", "error": "FENCED"}}),
    ("WATCH was broken", {"c": {"due": 2}}),
    ("client had left", {"b": {"due": None}}),
    ("had ended could read", {"look": {"kind": "trespass"}}),
    ("later lost", {"read": {"last": "x"}}),
    ("stale or torn value", {"read": {"writer": "a"}}),
    ("already been answered", {"look": {"length": 2}}),
    ("already been answered", {"copy": {"log": ["a"], "writers": {"f": "a"}}}),
    ("no moment", {"copy": {"log": ["a", "c", "b"]}}),
    ("no moment", {"copy": {"writers": {"f": "a"}}}),
    ("earlier request of its connection", {"a": {"connection": "of 2", "place": 1}}),
    ("later request of the same", {"b": {"sent": 0.5, "answered": 0.6}}),
    ("did not settle", {"look": {"length": 3}}),
    ("over 4 s", {"c": {"waited": 4.6}}),
    ("closed a connection", {"failed": {"outcome": "maybe", "error": "BROKEN"}}),
    ("should not happen", {"failed": {"error": "REFUSED"}}),
    ("no fault that allows it", {"rough": {"spared": "connect"}}),
    ("no fault that allows it", {"d": {"sent": 9, "answered": 9.1}}),
    ("reload failed", {"reload": {"is_done": False}}),
    ("missed a message", {"heard": {"ids": ["a", "e"]}}),
    ("heard twice", {"heard": {"ids": ["a", "c", "c", "e"]}}),
    ("object is lost", {"final": {"objects": {}}}),
    ("upload had failed", {"upload": {"outcome": "no", "error": "TRYAGAIN"}}),
    ("archive gave something else", {"recovered": {"log": ["a"]}}),
    ("never recovered", {"recovered": {"kind": "nothing"}}),
    ("plain text", {"search": {"found": ["file"]}}),
    ("was refused", {"after": rows(state="refused")}),
    ("may have its key", {"after": rows(readers=None)}),
    ("limit on requests", {"requests": {"amount": 5}}),
    ("limit on traffic", {"download": {"bytes": 30_000}}),
    ("more connections", {"crowd": {"working": 21}}),
]
