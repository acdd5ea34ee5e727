"""Judges a record from `weather.py`. Each rule must also object to its lie, in `weather_lies.py`."""

import json
import math
import sys
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import accumulate, pairwise
from pathlib import Path

from check import Event, Violations, in_real_time
from weather_lies import LIES, TRUTH

# In seconds. `keelbox connect` answers within the first, and this machine may add the second.
DEADLINE, SLACK = 4, 0.5
# Rates are judged over spans of at least so many seconds.
SPAN = 5
# A transaction goes whole, and so may one of each connection.
WHOLE = {"requests": 3 * 10, "traffic": 10_000 * 2}
PASSING = ("TRYAGAIN", "FENCED", "UNKNOWN", "BROKEN", "ABANDONED")
Placed = list[tuple[float, Event]]


def overlaps(event: Event, spans: Iterable[Event], after: float = 0) -> bool:
    return any(it["sent"] <= event["answered"] and event["sent"] <= it["answered"] + after for it in spans)


class Record:
    def __init__(self, events: list[Event]) -> None:
        self.tenants: dict[str, dict[str, list[Event]]] = defaultdict(lambda: defaultdict(list))
        for event in sorted(events, key=lambda it: it["answered"]):
            self.tenants[event["tenant"]][event["kind"]].append(event)
        self.fleet = self.tenants.pop("")
        # The ledger is lost or goes back, or every host does.
        self.disasters = [it for it in self.fleet["round"] if it["may_refuse"]]
        # Rewound hosts excuse a refusal, and nothing else.
        rewinds = "rewind_far", "rewind_every_host"
        self.ledger_losses = [it for it in self.disasters if it.get("blow") not in rewinds]

    def violations(self) -> Violations:
        for name, own in self.tenants.items():
            yield from self.errors(name, own)
            yield from self.limits(name, own)
            for trespass in own["trespass"]:
                yield "a secret that had ended could read", trespass
            if not own["final"] or not own["recovered"]:
                yield "it was never read back, or never recovered", {"tenant": name}
            for final in own["final"]:
                yield from self.contents(own, final)
                yield from self.objects(own, final)
                yield from messages(own, final)
                for again in own["recovered"]:
                    if any(again[it] != final[it] for it in ("log", "writers", "objects")):
                        yield "the archive gave something else back", {"tenant": name}
        for status in self.fleet["status"]:
            for row in status["rows"]:
                if row["state"] == "refused" and not overlaps(status, self.disasters):
                    yield "a tenant was refused", row
                # With no word from the ledger, a row has a reason and no readers.
                is_known = row["state"] == "serving" and not row["reason"]
                if is_known and row["host"] not in (row["readers"] or []):
                    yield "any host may have its key, or its owner is not listed as having it", row
        for search in self.fleet["search"]:
            if search["found"]:
                yield "a value or a secret lies about as plain text", search
        planned = [it for it in self.fleet["round"] if it["spared"]]
        for reload in self.fleet["reload"]:
            if not reload["is_done"] and overlaps(reload, planned):
                yield "a reload failed with no fault", reload

    def contents(self, own: dict[str, list[Event]], final: Event) -> Violations:
        log, writes = final["log"], {it["id"]: it for it in own["write"]}
        places = {name: place for place, name in enumerate(log, 1)}
        if len(places) < len(log):
            yield "a write ran twice", {"ids": Counter[str](log) - Counter[str](set(log))}
        if strangers := places.keys() - writes.keys():
            yield "it has a write that the tenant never sent", {"ids": strangers}
        placed: Placed = [(places[name], write) for name, write in writes.items() if name in places]
        for write in writes.values():
            place = places.get(write["id"])
            if place and place != write.get("due", place):
                yield (
                    "a write ran after its WATCH was broken, its client had left or its secret had ended",
                    write,
                )
            if write["outcome"] == "ok" and (not place or place != write.get("length", place)):
                yield "an acknowledged write is lost, or is not where its reply said", write
            if write["outcome"] == "no" and place and not overlaps(write, self.ledger_losses):
                yield "a write that was said to have no effect had one", write
        changes: dict[str | None, list[int]] = defaultdict(list)
        for place, name in enumerate(log, 1):
            changes[writes.get(name, {}).get("field")].append(place)

        def writer(field: str, length: int) -> str | None:
            found = bisect_right(changes[field], length)
            return log[changes[field][found - 1] - 1] if found else None

        for read in (it for it in own["read"] if it["outcome"] == "ok"):
            length = read["length"]
            placed.append((length + 0.5, read))
            if length > len(log) or read.get("last") and read["last"] != log[length - 1]:
                yield "it read something that was later lost", read
            elif "field" in read and read["writer"] != writer(read["field"], length):
                yield "it read a stale or torn value", read
        for copy in [*own["copy"], final]:
            length, brief = len(copy["log"]), {it: copy[it] for it in ("tenant", "kind", "sent", "answered")}
            placed.append((length + 0.5, brief | {"outcome": "ok"}))
            due = {it: name for it in changes if it and (name := writer(it, length))}
            if copy["log"] != log[:length] or copy["writers"] != due:
                yield "a copy is of no moment in the tenant's history", brief
        yield from in_real_time(placed)
        yield from on_connections(placed)
        yield from late_writes([it for it in placed if not overlaps(it[1], self.ledger_losses)])

    def objects(self, own: dict[str, list[Event]], final: Event) -> Violations:
        for upload in own["upload"]:
            is_open = upload["outcome"] == "maybe" or overlaps(upload, self.ledger_losses)
            allowed = [upload["id"]] if upload["outcome"] == "ok" else [None, *[upload["id"]] * is_open]
            if final["objects"].get(upload["id"]) not in allowed:
                yield "an object is lost or torn, or its upload had failed", upload

    def errors(self, name: str, own: dict[str, list[Event]]) -> Violations:
        rounds, stalls = self.fleet["round"], self.fleet["stall"]
        for event in (it for kind in ("write", "read", "login", "upload") for it in own[kind]):
            error, port = event.get("error", ""), event.get("connect")
            if not error and event.get("waited", 0) < DEADLINE or error == "ABANDONED":
                continue
            excuses = [it for it in stalls if it.get("connect", port) == port]
            wait = {"sent": event["answered"] - event.get("waited", 0), "answered": event["answered"]}
            if (
                port
                and event["waited"] > DEADLINE + SLACK + event.get("is_pop", 0)
                and not overlaps(wait, excuses)
            ):
                yield "`keelbox connect` took over 4 s to answer", event
            if not error or name.startswith("limited") and error.startswith((*PASSING, "ERR")):
                continue
            if not error.startswith((*PASSING, *["REFUSED"] * overlaps(event, self.disasters))):
                yield "an error that should not happen", event
            # A connection that a fault has closed is found so when it is next used.
            span = (
                event | {"sent": event.get("opened", event["sent"])}
                if error.startswith(("BROKEN", "FENCED"))
                else event
            )
            if port and error.startswith("BROKEN") and not overlaps(span, excuses, SLACK):
                yield "`keelbox connect` closed a connection", event
            is_long_read = error.startswith("FENCED") and event["kind"] == "read" and "field" in event
            harmless = ["all", *["connect"] * bool(port and not is_long_read)]
            causes = [it for it in rounds if event["kind"] == "upload" or it["spared"] not in harmless]
            # The fleet moves tenants by itself, which may fail an upload.
            if event["kind"] != "upload" and not overlaps(span, causes + excuses):
                yield "an error with no fault that allows it", event

    def limits(self, name: str, own: dict[str, list[Event]]) -> Violations:
        if not own["limit"]:
            return
        limit = own["limit"][0]["limit"]
        looks = [(it, row) for it in self.fleet["status"] for row in it["rows"] if row["name"] == name]
        ends = [it["answered"] for it in own["limit"][1:]] + [math.inf]
        in_force = [it | {"answered": end} for it, end in zip(own["limit"], ends, strict=True)]
        done = [it for it in own["write"] + own["read"] if it["outcome"] == "ok"]
        for at, (first, before) in enumerate(looks):
            later = (it for it in looks[at:] if it[0]["sent"] > first["answered"] + SPAN)
            last, after = next(later, (first, before))
            span = {"tenant": name, "sent": first["answered"], "answered": last["sent"]}
            is_limited = own["limit"][0]["answered"] < span["sent"] < span["answered"]
            is_known = before["state"] == after["state"] == "serving"
            if not is_limited or not is_known or overlaps(span, self.disasters):
                continue
            amount = max(it["amount"] for it in in_force if overlaps(span, [it]))
            fences = after["generation"] - before["generation"]
            if limit == "connections":
                if not fences and any(it["working"] > amount for it in within(span, own["crowd"])):
                    yield "it had more connections than its limit", span
                continue
            costs = (
                it.get("bytes", 0) if limit == "traffic" else 3 if "field" in it else 1
                for it in within(span, done)
            )
            seconds = span["answered"] - span["sent"]
            if (spent := sum(costs)) > amount * seconds + (1 + fences) * (amount + WHOLE[limit]):
                yield f"it went past its limit on {limit}", span | {"spent": spent, "amount": amount}


def within(span: Event, events: list[Event]) -> Iterator[Event]:
    return (it for it in events if span["sent"] <= it["sent"] and it["answered"] <= span["answered"])


def on_connections(placed: Placed) -> Violations:
    ordered = sorted(
        (it["connection"], it["place"], at) for at, (_, it) in enumerate(placed) if "place" in it
    )
    for (one, _, first), (other, _, second) in pairwise(ordered):
        if one == other and placed[second][0] < placed[first][0]:
            yield "it passed an earlier request of its connection", placed[second][1]


def behind(doubts: Placed, requests: Placed, grace: float) -> Iterator[Event]:
    """The doubtful writes that ran after a request which was sent so long after their doubt began."""
    requests = sorted(requests, key=lambda it: it[1]["sent"])
    times = [it["sent"] for _, it in requests]
    least = [*accumulate((place for place, _ in requests[::-1]), min, initial=math.inf)][::-1]
    return (it for place, it in doubts if least[bisect_left(times, it["answered"] + grace)] < place)


def late_writes(placed: Placed) -> Violations:
    ways: dict[int | None, Placed] = defaultdict(list)
    for it in placed:
        ways[it[1].get("connect")].append(it)
    for port, own in ways.items():
        doubts = [it for it in own if it[1]["outcome"] == "maybe"]
        for write in behind(doubts if port else [], own, 0):
            yield "a doubtful write landed after a later request of the same `keelbox connect`", write
        unknown = [it for it in doubts if it[1]["error"].startswith("UNKNOWN")]
        for write in behind(unknown, placed, SLACK if port else 0):
            yield "a read after UNKNOWN did not settle the write", write


def unguarded(own: dict[str, list[Event]]) -> Iterator[Event]:
    places = {name: at for final in own["final"] for at, name in enumerate(final["log"])}
    placed: Placed = [(places[it["id"]], it) for it in own["write"] if "host" in it and it["id"] in places]
    return behind([it for it in placed if it[1]["outcome"] == "maybe"], placed, 0)


def messages(own: dict[str, list[Event]], final: Event) -> Violations:
    published = {it["id"]: it for it in own["write"] if "field" in it}
    order = [it for it in final["log"] if it in published]
    places = {name: place for place, name in enumerate(order)}
    for listener in own["heard"]:
        brief, heard = {**listener, "ids": None}, [places.get(it, -1) for it in listener["ids"]]
        if -1 in heard or heard != sorted(set(heard)):
            yield "a message was heard twice or out of order, or its write was lost", brief
            continue
        missed = (published[it] for it in set(order[: heard[-1]]) - set(listener["ids"]))
        if due := [it["id"] for it in missed if it["outcome"] == "ok" and it["sent"] > listener["sent"]]:
            yield "a subscriber missed a message, and was not closed", brief | {"ids": due}


def unnoticed_lies() -> list[str]:
    """A lie changes some events of a true record, and must meet the objection that it names."""
    assert not (found := list(Record(list(TRUTH.values())).violations())), found

    def objections(changes: dict[str, Event]) -> Iterator[str]:
        events = [it | changes.get(name, {}) for name, it in TRUTH.items()]
        return (why for why, _ in Record(events).violations())

    return [rule for rule, changes in LIES if not any(rule in it for it in objections(changes))]


def judge(folder: Path) -> bool:
    events = [json.loads(line) for path in folder.glob("*.jsonl") for line in path.open()]
    record, requests = Record(events), [it for it in events if it["kind"] in ("write", "read", "upload")]
    landed = {name for it in events if it["kind"] == "final" for name in it["log"]}
    writes = [it for it in requests if it["kind"] == "write"]
    rounds = record.fleet["round"]
    counts: dict[str, Iterable[str]] = {
        "writes": (it["outcome"] for it in writes),
        "of them through connect": (it["outcome"] for it in writes if "connect" in it),
        "doubtful writes that landed": (
            it["error"].split()[0] for it in writes if it["outcome"] == "maybe" and it["id"] in landed
        ),
        # Nothing forbids these. They show that the faults can make a write late.
        "late writes without connect": (name for name, own in record.tenants.items() for _ in unguarded(own)),
        "errors": (it["error"].split()[0] for it in requests if "error" in it),
        "other events": (it["kind"] for it in events if it["kind"] not in ("write", "read")),
        "blows": (it["blow"] for it in rounds),
        "weathers": (name for it in rounds for name in it["weathers"]),
        "conditions seen": (name for it in record.fleet["status"] for name in it["conditions"]),
    }
    print(len(requests), "requests")
    for name, items in counts.items():
        print(f"{name}: {dict(Counter(items))}")
    violations = defaultdict(list)
    for why, event in record.violations():
        violations[why].append(event)
    for why, found in violations.items():
        print(f"VIOLATION, {len(found)} times: {why}")
        for event in found[:: math.ceil(len(found) / 4)]:
            last = [it for it in rounds if it["sent"] < event.get("answered", 0)][-1:]
            print("   ", *(f"after {it['blow']} {it['weathers']}:" for it in last), str(event)[:600])
    unnoticed = unnoticed_lies()
    print(f"{len(violations)} rules broken; of {len(LIES)} planted lies, these went unnoticed: {unnoticed}")
    return not violations and not unnoticed


if __name__ == "__main__":
    raise SystemExit(not judge(Path(sys.argv[1])))
