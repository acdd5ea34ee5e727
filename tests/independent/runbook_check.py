"""Judges a record of `runbook.py`, by the rules of `check.py` and its own. It must then catch lies."""

import json
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import causes
import check
from answers import PROGRAM
from check import Event, Violations

# In seconds, how long after a fault's end a program that it has silenced may be heard to start.
LATEST_START = 2
# In seconds, how long before that fault it may have last spoken. It prints a line every 30 ms.
LAST_WORDS = 1
# Each finding's first words.
LOST, FORKED, STALE = (
    "an acknowledged write is lost",
    "it read something that was later lost",
    "it is ordered before",
)
ROLLED, ENDED = "an orderly stop gave an error", "a program was ended with no cause"


def faults(events: list[Event], *kinds: str) -> list[Event]:
    return [it for it in events if it["subject"] == "fault" and (not kinds or it["kind"] in kinds)]


def may_meet(roll: Event, event: Event) -> bool:
    """A replica's stop gives no error. A host's closes connections, and fails S3 writes."""
    error, is_there = event["error"], event["host"] == roll["node"]
    if not causes.explains(roll, event) or not roll["node"].startswith("host") or "Timeout" in error:
        return False
    if event["subject"] in (*causes.TRANSFERS, "draft"):
        return bool(error.startswith("BROKEN") or event["kind"] not in ("read", "fetch"))
    return bool(is_there and (error.startswith("BROKEN") or event["kind"] == "open"))


def check_rolls(events: list[Event]) -> Violations:
    rolls = faults(events, "roll")
    others = [fault for fault in faults(events) if fault["kind"] != "roll"]
    for event in events:
        if event.get("error", "").startswith(causes.PASSING) and not causes.has_its_own_cause(event):
            is_in_one = any(
                roll["sent"] < event["answered"] and event["sent"] < roll["answered"] for roll in rolls
            )
            has_a_cause = any(causes.explains(fault, event) for fault in others)
            if is_in_one and not has_a_cause and not any(may_meet(roll, event) for roll in rolls):
                yield ROLLED, event


def has_struck(fault: Event, life: Event) -> bool:
    """A fault ends once the fleet is whole, when a program may still be starting again."""
    earliest = fault["sent"] - LAST_WORDS
    was_silenced = life["kind"] == "start" and earliest < life["silent_since"] < fault["undone"]
    return bool(fault["sent"] < life["sent"] < fault["answered"] + LATEST_START * was_silenced)


def check_lives(events: list[Event]) -> Violations:
    """Only an unplanned fault restarts a program, and only a refusal ends its run."""
    unplanned, known = [fault for fault in faults(events) if fault["kind"] != "roll"], set()
    for event in (event for event in events if event["subject"] == "life"):
        program = event["tenant"], event["program"]
        during = {it["kind"] for it in unplanned if has_struck(it, event)}
        if program in known and not during or event["kind"] == "exit" and "force" not in during:
            yield ENDED, event
        known.add(program)


def judge(events: list[Event]) -> Violations:
    yield from check.check(events)
    yield from check_rolls(events)
    yield from check_lives(events)


def lies(events: list[Event]) -> Iterator[tuple[str, str, Event, Event]]:
    """Each lie's name, the finding that it must give, and an event with the fields that falsify it."""

    def where(start: float = 0, end: float = float("inf"), **fields: object) -> list[Event]:
        wanted = ({"outcome": "ok"} | fields).items()
        return [it for it in events if start <= it["answered"] < end and wanted <= it.items()]

    for source in ["stdout", "memory", "file", "records"]:
        yield f"a lost answer in {source}", FORKED, where(source=source)[-1], {"digest": ""}
    for log in ["append", "appended", "sqlite"]:
        write = where(host=PROGRAM, subject=f"log:{log}", kind="write")[-1]
        yield f"a program's lost write to {log}", LOST, write, {"id": "lost"}
        first, *_, last = where(tenant=write["tenant"], host=PROGRAM, subject=f"log:{log}", kind="read")
        yield (
            f"a program's stale read of {log}",
            STALE,
            last,
            {key: first[key] for key in ("length", "digest")},
        )
    yield "a command that fails", "a wrong answer", where(subject="promise")[-1], {"intact": False}
    for fault in faults(events, "excuse", "excuse_by_a_stop", "give_up", "replace", "force"):
        write = where(end=fault.get("lost") or fault["undone"], subject="log:append", kind="write")[-1]
        yield f"a write lost in {fault['kind']}", LOST, write, {"id": "lost"}
    for fault in faults(events, "force"):
        write = where(fault["undone"], subject="log:append", kind="write")[-1]
        failed = {"outcome": "no", "error": "TRYAGAIN"}
        yield "a failed write that lands after a force", "a write that was said", write, failed
    for roll in faults(events, "roll"):
        for request in where(roll["sent"], roll["answered"], host=PROGRAM)[-1:]:
            for error in ["TRYAGAIN", "BROKEN ConnectionResetError"]:
                yield (
                    f"{error} as {roll['node']} stops",
                    ROLLED,
                    request,
                    {"outcome": "maybe", "error": error},
                )
        for fetch in where(roll["sent"], roll["answered"], kind="fetch")[-1:]:
            stopping = "FENCED this host is stopping"
            for host, error in [("another", stopping), (roll["node"], stopping), (roll["node"], "TRYAGAIN")]:
                yield f"a download's {error}", ROLLED, fetch, {"outcome": "no", "host": host, "error": error}
    for start in where(subject="life", kind="start")[3:4]:
        for roll in faults(events, "roll")[-1:]:
            yield "a restart in an orderly stop", ENDED, start, {"sent": roll["undone"] - 0.01}
        for fault in faults(events, "strand_early_answers"):
            end, began = fault["answered"], fault["sent"]
            outlived = {"sent": end + 0.01, "silent_since": fault["undone"]}
            yield "a restart of a program that outlived the fault", ENDED, start, outlived
            dead = {"sent": end + 0.01, "silent_since": began - LAST_WORDS}
            yield "a restart of a program that had died before the fault", ENDED, start, dead
            yield "a late restart", ENDED, start, {"sent": end + LATEST_START, "silent_since": began}
        yield "a run that ends", ENDED, start, {"kind": "exit", "sent": 0}


def is_caught(events: list[Event], finding: str, victim: Event, change: Event) -> bool:
    """The true record must not give the finding."""
    own = victim["tenant"], victim["subject"]
    peers = [it for it in events if (it["tenant"], it["subject"]) == own or it["subject"] == "fault"]
    doctored = [event | change if event is victim else event for event in peers]
    true, false = (sum(why.startswith(finding) for why, _ in judge(it)) for it in (peers, doctored))
    return false > true


def main() -> None:
    events = [json.loads(line) for path in Path(sys.argv[1]).glob("*.jsonl") for line in path.open()]
    events.sort(key=lambda event: event["answered"])
    writes = [event for event in events if event["kind"] == "write"]
    print(len(events), "events; writes:", dict(Counter(write["outcome"] for write in writes)))
    print("through programs:", dict(Counter(it["outcome"] for it in writes if it["host"] == PROGRAM)))
    print("sights:", dict(Counter(event["source"] for event in events if "source" in event)))
    print("programs' lives:", dict(Counter(it["kind"] for it in events if it["subject"] == "life")))
    print("errors:", dict(Counter(event["error"].split()[0] for event in events if "error" in event)))
    violations = list(judge(events))
    for why, event in violations[:20]:
        print(f"VIOLATION: {why}: {str(event)[:600]}")
    planted = list(lies(events))
    unnoticed = [name for name, why, victim, lie in planted if not is_caught(events, why, victim, lie)]
    # Apart from its faults, a refused tenant's record would be objected to whatever the lie.
    unnoticed += check.unnoticed_lies([it for it in events if not it["tenant"].startswith(causes.FORCED)])
    for fault in faults(events, "strand_early_answers"):
        starts = (it for it in events if (it["subject"], it["kind"]) == ("life", "start"))
        assert any(has_struck(fault, start) for start in starts), "no early answer was lost"
    print(f"{len(violations)} violations; of {len(planted)} lies and the old ones, it missed: {unnoticed}")
    raise SystemExit(bool(violations or unnoticed))


if __name__ == "__main__":
    main()
