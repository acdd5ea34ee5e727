"""Judges a record of `apps.py`. It then plants lies in the record, and must catch each."""

import json
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate, pairwise
from math import inf
from pathlib import Path

from causes import PASSING, Event, without_a_cause

QUEUES = ["list", "moved", "sorted", "stream"]
DATABASES = ["1", "2", "15"]
# In seconds, for how long a pop may yet run after its client has given up.
LATE = 10
Findings = Iterator[tuple[str, object]]


def of(events: list[Event], kind: str, outcomes: tuple[str, ...] = ("ok",)) -> list[Event]:
    return [event for event in events if event["kind"] == kind and event["outcome"] in outcomes]


def possible(events: list[Event], *kinds: str) -> dict[str, Event]:
    return {event["id"]: event for kind in kinds for event in of(events, kind, ("ok", "maybe"))}


def check_queue(events: list[Event]) -> Findings:
    [final], pushes = of(events, "final"), possible(events, "push")
    popped = Counter(event["id"] for event in of(events, "pop") if "id" in event)
    stored = Counter(final["ids"] + final.get("taken", []))
    yield from (("popped twice", name) for name, count in popped.items() if count > 1)
    yield from (("stored twice", name) for name, count in stored.items() if count > 1)
    yield from (("a pop came back", name) for name in final["ids"] if name in popped)
    yield from (("never pushed", name) for name in popped | stored if name not in pushes)
    missing = [event for event in of(events, "push") if event["id"] not in stored]
    if "taken" in final:
        yield from (("a lost push", event) for event in missing)
        yield from (("a pop vanished", name) for name in popped if name not in stored)
        return
    # Each element that nobody got needs an unanswered pop of its own, from while it could be in the queue.
    doubts = sorted(of(events, "pop", ("maybe",)), key=lambda event: event["answered"])
    for push in sorted((it for it in missing if it["id"] not in popped), key=lambda event: event["sent"]):
        gone = min((pop["answered"] for pop in of(events, "pop") if passes(pop, push, pushes)), default=inf)
        if takers := [pop for pop in doubts if pop["sent"] < gone and push["sent"] < pop["answered"] + LATE]:
            doubts.remove(takers[0])
        else:
            yield "a lost push", push


def passes(pop: Event, push: Event, pushes: dict[str, Event]) -> bool:
    """Whether the pop shows that the pushed element had left."""
    if "id" not in pop:
        return bool(pop["sent"] > push["answered"])
    return bool(pop["subject"] == "list" and pushes.get(pop["id"], push)["sent"] > push["answered"])


def check_bank(events: list[Event]) -> Findings:
    [final], transfers = of(events, "final"), possible(events, "transfer")
    places = {name: place for place, name in enumerate(final["ids"], 1)}
    if len(places) < len(final["ids"]):
        yield "a script ran twice", final["tenant"]
    states = [[0, 0, 0, 0]]
    for name in final["ids"]:
        if name not in transfers or transfers[name]["fails"]:
            yield "a failed script took effect", name
            return
        states.append([a + b for a, b in zip(states[-1], [1, *transfers[name]["amounts"]], strict=True)])
    yield from (
        ("a lost script", it) for it in of(events, "transfer") if places.get(it["id"]) != it["state"][0]
    )
    seen = sorted((event for event in events if "state" in event), key=lambda event: event["answered"])
    times, newest = [it["answered"] for it in seen], [0, *accumulate((it["state"][0] for it in seen), max)]
    for event in seen:
        place = event["state"][0]
        if states[place : place + 1] != [event["state"]]:
            yield "a state that never lasted", event
        if place - (event["kind"] == "transfer") < newest[bisect_left(times, event["sent"])]:
            yield "a stale state", event
    heard = defaultdict(list)
    for event in of(events, "message"):
        if event["id"] in places:
            heard[event["connection"]].append(places[event["id"]])
        else:
            yield "a message with no write", event
    for order in heard.values():
        yield from (("a message twice or late", pair) for pair in pairwise(order) if pair[0] >= pair[1])


def check_database(events: list[Event]) -> Findings:
    """A write took effect between its sending and its answer, or the first listing that had it."""
    writes, listings = possible(events, "set", "flush"), of(events, "keys")
    done = {name: event["answered"] for name, event in writes.items() if event["outcome"] == "ok"}
    for listing in listings:
        for name in listing["ids"]:
            if name not in writes:
                yield "never set", name
                return
            done[name] = min(done.get(name, inf), listing["answered"])
    flushes = {name for name in done if writes[name]["kind"] == "flush"}
    # For each flush's mark, the keys that were listed with it, and when first.
    epochs: dict[str, dict[str, float]] = defaultdict(dict)
    for listing in sorted(listings, key=lambda event: event["answered"]):
        names, sent = set(listing["ids"]), listing["sent"]
        mark, *others = sorted(names & flushes) or [""]
        flushed = max((writes[name]["sent"] for name in flushes if done[name] < sent), default=0)
        if others or flushed and not mark or any(done[name] < flushed for name in names):
            yield "a flushed key is back", listing
        since = done.get(mark, 0)
        due = {name for name, at in done.items() if since < at < sent and writes[name]["sent"] > since}
        if lost := (due | {name for name, at in epochs[mark].items() if at < sent}) - names:
            yield "a lost key", lost
        epochs[mark] = dict.fromkeys(names, float(listing["answered"])) | epochs[mark]
    lives = Counter(name for epoch in epochs.values() for name in epoch)
    yield from (("a flushed key is back", name) for name, count in lives.items() if count > 1)


def check(subject: str, events: list[Event]) -> Findings:
    for event in events:
        error = event.get("error")
        if error and not error.startswith(PASSING) and not (event.get("fails") and "on purpose" in error):
            yield "a forbidden error", event
    if subject in QUEUES:
        yield from check_queue(events)
    elif subject in DATABASES:
        yield from check_database(events)
    elif subject == "bank":
        yield from check_bank(events)


def lies(subject: str, events: list[Event]) -> Iterator[tuple[str, list[Event]]]:
    """Each doctored record, with the finding that it must give."""

    def change(event: Event, **fields: object) -> list[Event]:
        return [event | fields if it is event else it for it in events]

    if subject in QUEUES:
        [final], pop = of(events, "final"), [it for it in of(events, "pop") if "id" in it][-1]
        push = possible(events, "push")[pop["id"]]
        yield "popped twice", [*events, pop]
        yield "a pop came back", change(final, ids=[*final["ids"], pop["id"]])
        yield "never pushed", change(push, outcome="no")
        yield "a lost push", [*events, push | {"id": "lost", "outcome": "ok", "sent": final["sent"] + LATE}]
        yield "a forbidden error", change(push, error="REFUSED")
    elif subject in DATABASES:
        first, *_, last = (it for it in of(events, "keys") if len(it["ids"]) > 5)
        sets = possible(events, "set")
        yield "a flushed key is back", change(last, ids=[*last["ids"], min(sets.keys() & first["ids"])])
        yield "a lost key", change(last, ids=[name for name in last["ids"] if name not in sets])
    elif subject == "bank":
        [final], message = of(events, "final"), of(events, "message")[0]
        first, *_, last = of(events, "look")
        yield "a lost script", change(final, ids=final["ids"][1:])
        yield "a script ran twice", change(final, ids=final["ids"] + final["ids"][:1])
        yield "a failed script took effect", change(of(events, "transfer")[0], fails=True)
        yield "a state that never lasted", change(last, state=[*last["state"][:3], last["state"][3] + 1])
        yield "a stale state", change(last, state=first["state"])
        yield "a message twice or late", [message, *events]
        yield "a message with no write", change(message, id="lost")


def main() -> None:
    events = [json.loads(line) for path in Path(sys.argv[1]).glob("*.jsonl") for line in path.open()]
    events.sort(key=lambda event: event["answered"])
    groups = defaultdict(list)
    for event in events:
        groups[event["tenant"], event["subject"]].append(event)
    found: list[tuple[str, object]] = list(without_a_cause(events))
    planted, unnoticed = 0, []
    for (_, subject), group in groups.items():
        found += check(subject, group)
        for finding, doctored in lies(subject, group):
            planted += 1
            if not any(name == finding for name, _ in check(subject, doctored)):
                unnoticed.append((subject, finding))
    for name, detail in found[:30]:
        print("VIOLATION", name, str(detail)[:500])
    print(len(events), "events:", dict(Counter(it["kind"] for it in events if it["outcome"] == "ok")))
    print("errors:", dict(Counter(it["error"].split()[0] for it in events if "error" in it)))
    print(f"{len(found)} violations; of {planted} planted lies, these went unnoticed: {unnoticed}")
    raise SystemExit(bool(found or unnoticed or not planted))


if __name__ == "__main__":
    main()
