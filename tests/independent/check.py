"""Judges a record from `record.py`, for a fleet in which nobody should be refused.

It needs no search: the final value of a log gives the one order in which its writes took effect.
To show that it can fail, it then falsifies the record in several ways, and must object to each.
"""

import hashlib
import json
import math
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Container, Iterator
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Any

import causes
from steps import WIDTH

Event = dict[str, Any]
Violations = Iterator[tuple[str, Event]]
STATES = {"serving", "booting", "healing", "refused", "fenced", "unreachable"}
# In seconds. The documents allow 100 ms between the ledger's time and a client's.
CLOCK_SLACK = 0.1
# A key goes at most this long after its time, whatever the host does.
LATEST_START = 8
POSSIBLE = {
    "log:multi": ("EXECABORT",),
    "log:swap": ("EXECABORT",),
    "log:object": ("412 PreconditionFailed",),
    "log:wide": ("EXECABORT",),
    "log:bulk": ("412 PreconditionFailed",),
    "log:large": ("EXECABORT",),
    "log:hash": ("EXECABORT",),
    "expiry": ("EXECABORT",),
    "set:fields": ("ERR invalid cursor",),
    "set:keys": ("ERR invalid cursor",),
    "quota": ("OOM",),
    "secret": ("WRONGPASS", "403 "),
    "connection": ("WRONGPASS",),
}


def in_real_time(placed: list[tuple[float, Event]]) -> Violations:
    """Nothing is placed before a success that had been answered when it was sent."""
    done = sorted((event["answered"], place) for place, event in placed if event["outcome"] == "ok")
    furthest = [-math.inf, *accumulate((place for _, place in done), max)]
    for place, event in placed:
        if place < furthest[bisect_left(done, (event["sent"], -math.inf))]:
            yield "it is ordered before something that had already been answered", event


def in_order_on_connections(placed: list[tuple[float, Event]]) -> Violations:
    """Even a write whose fate was unknown lands before its connection's next request, or never."""
    last: dict[str, float] = {}
    for place, event in sorted(placed, key=lambda it: (it[1]["sent"], it[1].get("place", 0), it[0])):
        if connection := event.get("connection"):
            if place < last.get(connection, 0):
                yield "it passed an earlier request of its connection", event
            last[connection] = place


def safe_to_send_again(events: list[Event], landed: Container[str]) -> Violations:
    """go-redis repeats a whole pipeline if its first reply is `TRYAGAIN`."""
    firsts = (event for event in events if event.get("place") == 0)
    repeated = {first["pipeline"] for first in firsts if first.get("error", "").startswith("TRYAGAIN")}
    for event in events:
        if event.get("pipeline") in repeated and event["id"] in landed:
            yield "it took effect, though its pipeline's first reply was TRYAGAIN", event


def split_late_writes(restored: str, late: dict[str, Event]) -> tuple[str, list[Event]]:
    """Takes off the end each write of `late`, which may land at any time, once."""
    late, tail = dict(late), list[Event]()
    while write := late.pop(restored[-WIDTH:], None):
        restored, tail = restored[:-WIDTH], [write, *tail]
    return restored, tail


def check_log(events: list[Event], final: Event) -> Violations:
    log = final["log"]
    ids = [log[start : start + WIDTH] for start in range(0, len(log), WIDTH)]
    ends = {name: (index + 1) * WIDTH for index, name in enumerate(ids)}
    if len(ends) != len(ids) or not ends.keys() <= {event.get("id") for event in events}:
        yield "the log has a write twice, or one that this tenant never sent", final
    running = hashlib.sha256()
    digests = {0: running.hexdigest()}
    for index, name in enumerate(ids):
        running.update(name.encode())
        digests[(index + 1) * WIDTH] = running.hexdigest()
    placed: list[tuple[float, Event]] = []
    pipelines = defaultdict(list)
    unknown = (e for e in events if (e["kind"], e["outcome"]) == ("write", "maybe"))
    late = {write["id"]: write for write in unknown if write["id"] not in ends}
    for event in events:
        if event["kind"] == "restore":
            restored, tail = split_late_writes(event["restored"], late)
            event = event | {"length": len(restored), "digest": hashlib.sha256(restored.encode()).hexdigest()}
            for later, write in enumerate(tail, len(log) + 1):
                pipelines[write.get("pipeline", write["id"])].append((write.get("place"), later))
        if event["kind"] == "pipeline":
            if event["outcome"] == "ok":
                lengths = event["lengths"]
                placed += [(length + 0.5, event) for length in lengths]
                if lengths != sorted(lengths) or not digests.keys() >= set(lengths):
                    yield "a pipeline of reads went back, or read what the log does not have", event
            continue
        if event["outcome"] == "ok" and event.get("lengths", [event["length"]]) != [event["length"]]:
            yield "a read of many keys saw several versions", event
        if event["outcome"] == "ok" and event.get("twin", event["length"]) != event["length"]:
            yield "half of a transaction was seen", event
        if event["kind"] != "write":
            if event["outcome"] == "ok":
                placed.append((event["length"] + 0.5, event))
                if digests.get(event["length"]) != event["digest"]:
                    yield "it read something that was later lost", event
            continue
        end = ends.get(event["id"])
        if event["outcome"] == "ok" and end != event["length"]:
            yield "an acknowledged write is lost, or is not where its reply said", event
        if end:
            placed.append((end, event))
            pipelines[event.get("pipeline", event["id"])].append((event.get("place"), end))
            if event["outcome"] == "no":
                yield "a write that was said to have no effect had one", event
    for name, writes in pipelines.items():
        if any(first[1] > second[1] for first, second in pairwise(sorted(writes))):
            yield "a pipeline took effect out of order", {"pipeline": name}
    yield from in_real_time(placed)
    yield from in_order_on_connections(placed)
    yield from safe_to_send_again(events, ends)


def check_counter(events: list[Event], _: Event) -> Violations:
    writes = [event for event in events if event["kind"] == "write" and event["outcome"] != "no"]
    sent = sorted(event["sent"] for event in writes)
    good = [event for event in events if event["outcome"] == "ok"]
    given = Counter(event["value"] for event in good if event["kind"] == "write")
    for event in good:
        if event["value"] > bisect_left(sent, event["answered"]) or given[event["value"]] > 1:
            yield "the count is too high, or was given out twice", event
    yield from in_real_time([(event["value"] + (event["kind"] != "write") / 2, event) for event in good])


def check_set(events: list[Event], final: Event) -> Violations:
    writes = {event["id"]: event for event in events if event["kind"] == "write"}
    known = {name: write["answered"] for name, write in writes.items() if write["outcome"] == "ok"}
    listings = [event for event in events if "ids" in event and event["outcome"] == "ok"]
    for listing in listings:
        for name in listing["ids"]:
            known[name] = min(known.get(name, math.inf), listing["answered"])
    for listing in listings:
        ids, prefix = listing["ids"], listing["prefix"]
        if ids != sorted(set(ids)):
            yield "a listing is out of order, or repeats itself", listing
        due = {name for name, since in known.items() if since < listing["sent"] and name.startswith(prefix)}
        if missing := due - set(ids):
            yield f"a listing lacks {sorted(missing)[:3]}", listing
        if any(name not in writes or writes[name]["outcome"] == "no" for name in ids):
            yield "a listing has a write that had no effect, or that this tenant never sent", listing


def check_expiry(events: list[Event], _: Event) -> Violations:
    looks, renewals = defaultdict(list), defaultdict(list)
    for event in events:
        if event["outcome"] == "ok":
            for name, found in event.get("found", {}).items():
                looks[name].append((found, event))
        if event["kind"] == "renew" and (event["outcome"] == "maybe" or any(event.get("found", {}).values())):
            renewals[event["id"]].append(event)
    for write in (event for event in events if event["kind"] == "write"):
        name = write["id"]
        sightings = [look for found, look in looks[name] if found]
        if sightings and write["outcome"] == "no":
            yield "a write that was said to have no effect had one", write
        known = min((e["answered"] for e in [write, *sightings] if e["outcome"] == "ok"), default=math.inf)
        misses = [look for found, look in looks[name] if not found and look["sent"] > known]
        gone = min((look["answered"] for look in misses), default=math.inf)
        earliest = write["sent"] + write["lifetime"]
        latest = earliest if write["fixed"] else known + write["lifetime"] + LATEST_START
        if gone < earliest - CLOCK_SLACK:
            yield f"a key went {earliest - gone:.3f} s early", write
        if misses and any(renewal["outcome"] == "ok" for renewal in renewals[name]):
            yield "a key was both renewed and reported gone", write
        for look in sightings:
            if look["sent"] > gone:
                yield f"{name} came back after it was reported gone", look
            if look["sent"] > latest + CLOCK_SLACK and not any(
                renewal["sent"] < latest + CLOCK_SLACK for renewal in renewals[name]
            ):
                yield f"{name} was found {look['sent'] - latest:.3f} s after its time", look


def check_lock(events: list[Event]) -> Violations:
    winners = sorted((event for event in events if event["outcome"] == "ok"), key=lambda e: e["answered"])
    for pair in pairwise(winners):
        # A slow answer can hide which came first.
        if all(b["answered"] < a["sent"] + a["lifetime"] - CLOCK_SLACK for a, b in (pair, pair[::-1])):
            yield "two clients held one lock", pair[1]


def check_status(events: list[Event]) -> Violations:
    for event in events:
        for row in event["rows"]:
            if row["state"] not in STATES - {"refused"}:
                yield "status shows a refusal, or an undocumented state", row


CHECKERS = {"log": check_log, "counter": check_counter, "set": check_set, "expiry": check_expiry}


def check(events: list[Event]) -> Violations:
    yield from causes.without_a_cause(events)
    subjects = defaultdict(list)
    with_ended_secrets = {event["tenant"] for event in events if event["subject"] == "secret"}
    for event in events:
        subjects[event["tenant"], event["subject"]].append(event)
        error = event.get("error")
        possible = (*causes.PASSING, "REFUSED", *POSSIBLE.get(event["subject"], ()))
        if error and not error.startswith(possible):
            yield "an error that should not happen", event
        if error and error.startswith("WRONGPASS") and event["tenant"] not in with_ended_secrets:
            yield "a good secret was turned down", event
        if event["outcome"] == "ok" and (event.get("forbidden") or not event.get("intact", True)):
            yield "a wrong answer, or a success that is forbidden", event
    for (tenant, subject), group in subjects.items():
        checker = CHECKERS.get(subject.split(":")[0])
        finals = [event for event in group if event["kind"] == "final" and event["outcome"] == "ok"]
        if checker and finals:
            yield from checker(group, finals[-1])
        elif checker:
            yield "it was never read back", {"tenant": tenant, "subject": subject}
        elif subject == "lock":
            yield from check_lock(group)
        elif subject == "status":
            yield from check_status(group)


def unnoticed_lies(events: list[Event]) -> list[str]:
    empty = {"length": 0, "digest": hashlib.sha256().hexdigest()}
    lies: dict[str, tuple[str, str, Event]] = {
        "a lost write": ("log:append", "final", {"log": "", **empty}),
        "a stale read": ("log:object", "read", empty),
        "a read of a fork": ("log:swap", "read", {"digest": ""}),
        "a failure that took effect": ("log:append", "write", {"outcome": "no"}),
        "a write from the future": ("log:append", "write", {"sent": math.inf}),
        "half a transaction": ("log:multi", "read", {"twin": -1}),
        "a rewound counter": ("counter", "read", {"value": 0}),
        "a lost key": ("set:keys", "final", {"ids": []}),
        "a torn object": ("set:objects", "fetch", {"intact": False}),
        "a torn MGET": ("log:wide", "read", {"lengths": [0, WIDTH]}),
        "a stale pipeline": ("log:wide", "pipeline", {"lengths": [0]}),
        "a pipeline from a fork": ("log:wide", "pipeline", {"lengths": [WIDTH << 30]}),
        "a stale large object": ("log:bulk", "read", empty),
        "a backup that lacks writes": ("log:append", "backup", empty),
        "a restore that lacks writes": ("log:append", "restore", {"restored": ""}),
        "a stale hash": ("log:hash", "read", empty),
        "a lost field": ("set:fields", "final", {"ids": []}),
        "a program's lost write": ("log:sqlite", "final", {"log": "", **empty}),
        "a lost store through a mapping": ("log:mapped", "final", {"log": "", **empty}),
        "a file whose mapping and reads disagree": ("log:mixed", "final", {"intact": False}),
        "a receipt that is not in the chain": ("audit", "read", {"intact": False}),
        "a refusal": ("counter", "write", {"outcome": "no", "error": "REFUSED"}),
    }
    unnoticed = []
    for name, (subject, kind, change) in lies.items():
        victim = next(
            e for e in events[::-1] if (e["subject"], e["kind"], e["outcome"]) == (subject, kind, "ok")
        )
        peers = [e for e in events if (e["tenant"], e["subject"]) == (victim["tenant"], subject)]
        if not any(check([event | change if event is victim else event for event in peers])):
            unnoticed.append(name)
    return (
        unnoticed
        + unnoticed_lies_about_expiry()
        + unnoticed_lies_about_restores()
        + unnoticed_lies_about_order()
        + causes.unnoticed_lies()
    )


def unnoticed_lies_about_order() -> list[str]:
    """Each lie has a true twin, which differs in one field of its first request."""
    first, second = "1" * WIDTH, "2" * WIDTH
    one = {"kind": "write", "id": first, "sent": 0, "answered": 1, "outcome": "maybe", "connection": "a"}
    later = {"sent": 2, "answered": 3, "outcome": "ok", "connection": "b"}
    write = later | {"kind": "write", "id": second, "length": WIDTH, "pipeline": "p", "place": 1}
    read = later | {"kind": "read", "length": 0, "digest": hashlib.sha256().hexdigest()}
    lies: dict[str, tuple[Event, Event, str, Event]] = {
        "a write that passed an unknown one": (one, write, second + first, {"connection": "b"}),
        "a read that passed an unknown write": (one, read, first, {"connection": "b"}),
        "a pipeline that a client would repeat": (
            one | {"outcome": "no", "pipeline": "p", "place": 0},
            write,
            second,
            {"error": "TRYAGAIN"},
        ),
    }
    assert not any(any(check_log([one, other], {"log": log})) for one, other, log, _ in lies.values())
    return [
        name
        for name, (one, other, log, lie) in lies.items()
        if not any(check_log([one | lie, other], {"log": log}))
    ]


def unnoticed_lies_about_restores() -> list[str]:
    """Each lie is a restored value, of writes that were acknowledged, turned down and timed out."""
    early, ok, no, maybe, last = (letter * WIDTH for letter in "eonml")
    times = {"sent": 0, "answered": 1, "length": WIDTH}
    fates = {early: "maybe", ok: "ok", no: "no", maybe: "maybe", last: "maybe"}
    writes = [
        {**times, "kind": "write", "id": name, "outcome": fate, "pipeline": "one", "place": place}
        for place, (name, fate) in enumerate(fates.items())
    ]

    def objects(restored: str) -> bool:
        restore = {**times, "kind": "restore", "outcome": "ok", "restored": restored}
        return any(check_log([*writes, restore], {"log": ok}))

    assert not objects(ok + maybe + last)
    lies = {
        "a replayed write": ok + ok,
        "a late failure": ok + no,
        "a late write twice": ok + maybe * 2,
        "late writes out of order": ok + last + maybe,
        "a late write behind its successor": ok + early,
    }
    return [name for name, restored in lies.items() if not objects(restored)]


def unnoticed_lies_about_expiry() -> list[str]:
    """Each lie says when a key with a lifetime of 1 s was looked for, and whether it was found."""
    lies: dict[str, list[tuple[float, bool]]] = {
        "a key that went early": [(0.5, False)],
        "a key that came back": [(1.2, False), (1.3, True)],
        "a key that stayed": [(1 + LATEST_START + 2 * CLOCK_SLACK, True)],
    }

    def at(time: float, kind: str, **fields: Any) -> Event:
        return {"sent": time, "answered": time + 0.01, "outcome": "ok", "kind": kind, **fields}

    write = at(0, "write", id="key", lifetime=1, fixed=False)
    two_winners = [at(0, "write", lifetime=1), at(0.5, "write", lifetime=1)]
    return ([] if any(check_lock(two_winners)) else ["a lock with two holders"]) + [
        name
        for name, looks in lies.items()
        if not any(check_expiry([write, *(at(t, "read", found={"key": f}) for t, f in looks)], write))
    ]


def main() -> None:
    events = [json.loads(line) for path in Path(sys.argv[1]).glob("*.jsonl") for line in path.open()]
    events.sort(key=lambda event: event["answered"])
    writes = [event for event in events if event["kind"] == "write"]
    print(len(events), "requests; writes:", dict(Counter(write["outcome"] for write in writes)))
    print(
        "successes:",
        dict(Counter(event["subject"].split("-")[0] for event in events if event["outcome"] == "ok")),
    )
    print("errors:", dict(Counter(event["error"].split()[0] for event in events if "error" in event)))
    print("backups restored:", sum((event["kind"], event["outcome"]) == ("backup", "ok") for event in events))
    print("forbidden requests:", sum("forbidden" in event for event in events))
    violations = list(check(events))
    for why, event in violations[:10]:
        print(f"VIOLATION: {why}: {str(event)[:500]}")
    unnoticed = unnoticed_lies(events)
    print(len(violations), "violations; planted lies that went unnoticed:", unnoticed)
    raise SystemExit(bool(violations or unnoticed))


if __name__ == "__main__":
    main()
