"""When an error is allowed. Each needs a fault, and must stop soon after it.

Only a record that has its faults can be judged so. `local_faults.py` writes them.
"""

from collections import defaultdict
from collections.abc import Iterator
from typing import Any

Event = dict[str, Any]
# Tenants whose names begin so ask for too much, or an operator keeps changing them.
GREEDY, HANDLED = "greedy", "handled"
# Only these may be refused, and only in that fault. Their ledger goes back or is lost, or disks are mixed up.
REWOUND, FORCED, MISPLACED = "rewound", "forced", "misplaced"
REFUSING = {"rewind_the_ledger": REWOUND, "force": FORCED, "shuffle_disks_with_no_labels": MISPLACED}
# Service goes on while these last.
SURVIVED = {"kill", "pause", "cut_from_hosts", "cut_from_all"}
# These give no error at all.
PLANNED = {"move_about"}
# In seconds. It covers a failover's longest time-out, a restarted host's grace, an election and a boot.
RECOVERY = 20
TRANSFERS = {"log:object", "log:bulk", "set:objects"}
PASSING = ("TRYAGAIN", "FENCED", "UNKNOWN", "BROKEN")


def explains(fault: Event, event: Event) -> bool:
    error, began, undone = event["error"], fault["sent"], fault["undone"]
    # A connection that a fault has closed is found so when it is next used.
    is_close = error.startswith("BROKEN") and "Timeout" not in error
    since = event["opened"] if is_close else event["sent"]
    if event["answered"] < began or since > min(fault["answered"], undone + RECOVERY):
        return False
    if error.startswith("REFUSED"):
        return fault["kind"] in REFUSING and event["tenant"].startswith(REFUSING[fault["kind"]])
    is_overdue = fault["kind"] in SURVIVED and began + RECOVERY < since and event["answered"] < undone
    return not is_overdue or error.startswith("BROKEN") and event["host"] == fault["node"]


def has_its_own_cause(event: Event) -> bool:
    """The recorder kills its own programs, and a clone runs only now and then."""
    is_away = event.get("is_of_program") or event["host"] == "clone"
    return bool(
        event["tenant"].startswith((GREEDY, HANDLED)) or is_away and event["error"].startswith("BROKEN")
    )


def moves(events: list[Event]) -> dict[str, list[tuple[float, float]]]:
    """For each tenant, the spans in which `status` does not rule out a move to another host."""
    spans, last = defaultdict(list), dict[str, tuple[int, str, float]]()
    for event in (event for event in events if event["subject"] == "status"):
        for row in event["rows"]:
            generation, host, seen = last.get(row["name"], (0, "", 0))
            # It takes two fences to move there and back.
            if row["host"] != host or row["generation"] > generation + 1:
                spans[row["name"]].append((seen, event["answered"]))
            last[row["name"]] = row["generation"], row["host"], event["sent"]
    return spans


def met_a_move(event: Event, spans: list[tuple[float, float]]) -> bool:
    """The fleet moves tenants by itself, which gives a 503 to uploads that are under way."""
    is_under_way = event["subject"] in TRANSFERS and event["kind"] == "write"
    is_under_way = is_under_way and not event["error"].startswith("BROKEN")
    return is_under_way and any(start <= event["answered"] and event["sent"] <= end for start, end in spans)


def without_a_cause(events: list[Event]) -> Iterator[tuple[str, Event]]:
    played = [event for event in events if event["subject"] == "fault"]
    faults, spans = [event for event in played if event["kind"] not in PLANNED], moves(events)
    for event in events:
        error = event.get("error", "")
        is_judged = error.startswith(PASSING) and played and not has_its_own_cause(event)
        is_judged = is_judged and not met_a_move(event, spans.get(event["tenant"], []))
        if (is_judged or error.startswith("REFUSED")) and not any(explains(it, event) for it in faults):
            yield "an error with no fault, or long after one", event


def unnoticed_lies() -> list[str]:
    """Each lie has a true twin, which differs in one field."""
    fault = {"subject": "fault", "kind": "kill", "node": "dead", "sent": 100, "undone": 200, "answered": 300}
    failure = {"subject": "counter", "tenant": "t", "host": "h", "opened": 0, "error": "TRYAGAIN"}

    def objects(kind: str, at: float, **fields: str) -> bool:
        return any(without_a_cause([fault | {"kind": kind}, failure | {"sent": at, "answered": at} | fields]))

    refusal = {"tenant": REWOUND, "error": "REFUSED"}
    twins = {
        "an error before any fault": (objects("kill", 101), objects("kill", 99)),
        "a stall while one node is down": (objects("kill_all", 150), objects("kill", 150)),
        "a hang at a host that runs": (
            objects("kill", 150, error="BROKEN Timeout", host="dead"),
            objects("kill", 150, error="BROKEN Timeout"),
        ),
        "an error in a planned move": (objects("kill", 101), objects("move_about", 101)),
        "a stall after a fault": (objects("kill_all", 201), objects("kill_all", 201 + RECOVERY)),
        "a refusal in the wrong fault": (
            objects("rewind_the_ledger", 101, **refusal),
            objects("kill", 101, **refusal),
        ),
    }
    assert not any(true for true, _ in twins.values())
    return [name for name, (_, lie) in twins.items() if not lie]
