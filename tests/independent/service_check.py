"""Judges a record of `service.py`. It then plants lies in the record, and must catch each."""

import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from math import inf
from pathlib import Path

from causes import PASSING, REWOUND, Event, without_a_cause
from check import check_log, check_set

ROLES = ["viewer", "provisioner", "operator"]
# The place in `ROLES` that an order needs. Any other needs an operator.
LEAST_ROLE = dict.fromkeys(["tenants", "show", "audit", "credentials"], 0)
LEAST_ROLE |= dict.fromkeys(["create", "quota", "suspend", "resume"], 1)
# The failures that an order may have, besides `forbidden` and those that leave a doubt.
CODES = {"create": {"already_exists", "refused"}, "add": {"already_exists"}, "revoke": {"no_such_credential"}}
# What `audit` calls each order.
AUDITED = {"create": "create", "suspend": "suspend", "resume": "resume", "quota": "set-quota"}
AUDITED |= {"rotate": "rotate-secret", "add": "add-credential", "revoke": "revoke-credential"}
OPPOSITES = {"suspend": ("create", "resume"), "resume": ("suspend",)}
AS_ENDED = ("WRONGPASS", "403 SignatureDoesNotMatch", "403 InvalidAccessKeyId")
AS_SUSPENDED = ("SUSPENDED", "403 AllAccessDisabled")
AS_READ_ONLY = ("NOPERM", "403 AccessDenied", "EROFS")
AS_FLAWED = {"key": "403 AccessDenied", "length": "400 EntityTooLarge"}
STOCK = {"keys": ["append", "list"], "buckets": 1, "objects": ["kept"], "uploads": 0, "rules": 1}
LOST_VOLUME = 75
Findings = Iterator[tuple[str, Event]]


def of(events: list[Event], **fields: object) -> list[Event]:
    return [event for event in events if all(event.get(name) == value for name, value in fields.items())]


def is_allowed(role: str, kind: str) -> bool:
    return ROLES.index(role) >= LEAST_ROLE.get(kind, 2)


class Endings:
    """For each label, when its end was first ordered, and when such an order had first succeeded."""

    def __init__(self) -> None:
        self.ordered: dict[str, float] = defaultdict(lambda: inf)
        self.done: dict[str, float] = defaultdict(lambda: inf)

    def note(self, label: str, order: Event) -> None:
        self.ordered[label] = min(self.ordered[label], order["sent"])
        if order["outcome"] == "ok" or order["code"] == "no_such_credential":
            self.done[label] = min(self.done[label], order["answered"])


class Access:
    """What the orders about one tenant say of its clients' requests."""

    def __init__(self, orders: list[Event]) -> None:
        self.ends = Endings()
        # The spans in which the tenant may be suspended, and those in which it must be.
        self.possible: list[tuple[float, float]] = []
        self.certain: list[tuple[float, float]] = []
        for order in orders:
            if order["kind"] in ("revoke", "rotate"):
                self.ends.note(order["fields"].get("label"), order)
            elif order["kind"] == "suspend":
                resumes = [it for it in of(orders, kind="resume") if it["sent"] > order["sent"]]
                resumed = min((it["answered"] for it in of(resumes, outcome="ok")), default=inf)
                self.possible.append((order["sent"], resumed))
                if order["outcome"] == "ok":
                    self.certain.append((order["answered"], min((it["sent"] for it in resumes), default=inf)))

    def bar(self, event: Event) -> str:
        """Why it must fail, if it must."""
        if event["sent"] > self.ends.done[event["label"]]:
            return "a revoked secret"
        # A suspended tenant's login passes, and the request after it must fail.
        is_login = (event["subject"], event["kind"]) == ("connection", "open")
        if not is_login and any(
            start < event["sent"] and event["answered"] < end for start, end in self.certain
        ):
            return "a suspended tenant"
        if event["read_only"] and event["kind"] == "write":
            return "a read-only secret"
        return "a flawed form" if event.get("flaw") else ""

    def may_have_ended(self, event: Event) -> bool:
        return bool(event["answered"] > self.ends.ordered[event["label"]])

    def may_be_suspended(self, event: Event) -> bool:
        """A connection may hear of a suspension that has come and gone since it was opened."""
        return any(start < event["answered"] and event["opened"] < end for start, end in self.possible)

    def explains(self, event: Event) -> bool:
        error = event["error"]
        return bool(
            (error.startswith(AS_ENDED + PASSING) and self.may_have_ended(event))
            or (error.startswith(AS_SUSPENDED + PASSING) and self.may_be_suspended(event))
            or (error.startswith(AS_READ_ONLY) and event["read_only"] and event["kind"] == "write")
            or error == AS_FLAWED.get(event.get("flaw", ""))
        )


def check_data(events: list[Event]) -> Findings:
    for subject, checker in [("log:append", check_log), ("log:file", check_log), ("set:objects", check_set)]:
        group = of(events, subject=subject)
        if finals := of(group, kind="final", outcome="ok"):
            yield from checker(group, finals[-1])
        elif group:
            yield "it was never read back", group[0]
    for event in of(events, outcome="ok"):
        if not event.get("intact", True) or event.get("stock", STOCK) != STOCK:
            yield "data has changed that nobody might change", event


def check_access(events: list[Event], faults: list[Event]) -> Findings:
    access, unexplained = Access(of(events, subject="order")), []
    finals = of(events, kind="final", outcome="ok")
    stored = "".join(it.get("log") or "".join(it.get("ids", [])) for it in finals)
    for event in (it for it in events if "label" in it and it["subject"] != "ending"):
        error = event.get("error", "")
        if bar := access.bar(event):
            # A write that timed out may have waited at a paused host until the tenant was resumed.
            may_be_late = "Timeout" in error and bar == "a suspended tenant"
            if event["outcome"] == "ok":
                yield f"{bar} was served", event
            elif event["kind"] == "write" and event.get("id", "-") in stored and not may_be_late:
                yield f"{bar} has written", event
        if error and not access.explains(event):
            unexplained.append(event)
            if not error.startswith((*PASSING, "REFUSED")):
                yield "a good secret was turned down", event
    yield from without_a_cause(unexplained + faults)
    for event in of(events, subject="ending", kind="exit", has_spoken=True):
        if event["status"] != LOST_VOLUME:
            yield "a run did not end with 75", event
    for event in of(events, subject="ending", is_closed=False):
        yield "a connection stayed open", event
    for event in of(events, subject="status"):
        if refused := of(event["rows"], state="refused"):
            yield "a tenant was refused", refused[0]
    for event in of(events, subject="ending", kind="lasted"):
        if event["status"] is not None:
            yield "a run did not go over to its new secret", event


def check_credentials(orders: list[Event]) -> Findings:
    """The last list has each credential that was added, until it is revoked."""
    ends = Access(orders).ends
    for listing in of(orders, kind="credentials", outcome="ok")[-1:]:
        listed = {row["label"] for row in listing["reply"]}
        added = {it["fields"]["label"] for it in of(orders, kind="add", outcome="ok")}
        if any(ends.done[it] < inf for it in listed) or any(ends.ordered[it] == inf for it in added - listed):
            yield "the list of credentials is wrong", listing


def check_rotations(orders: list[Event]) -> Findings:
    """Only one administrator's overlapping rotations may share a secret, as when a reply is lost."""
    for rotation in of(orders, kind="rotate", outcome="ok"):
        earlier = [it["reply"] for it in orders if it["answered"] < rotation["sent"]]
        earlier += [it["reply"] for it in of(orders, kind="rotate") if it["by"] != rotation["by"]]
        if rotation["reply"]["secret"] in json.dumps(earlier):
            yield "a rotation gave a secret that was already out", rotation


def check_sign_ups(orders: list[Event]) -> Findings:
    def request(order: Event) -> tuple[str, str]:
        return order["by"], order["fields"]["key"]

    tries, fate = [it for it in of(orders, kind="create") if it.get("code") != "forbidden"], Endings()
    for order in of(orders, kind="rotate") + of(orders, kind="delete"):
        fate.note(order["kind"], order)
    wins = of(tries, outcome="ok")
    if len(set(map(request, wins))) > 1 or len({it["reply"]["secret"] for it in wins} - {None}) > 1:
        yield "one name gave two tenants, or went to two callers", wins[-1]
    for it in wins:
        has_secret = it["reply"]["secret"] is not None
        if it["sent"] > fate.done["rotate"] if has_secret else it["answered"] < fate.ordered["rotate"]:
            yield "a repeat has an ended secret, or lacks one that holds", it
        if it["sent"] > fate.done["delete"]:
            yield "a repeat brought a deleted tenant back", it
    for it in of(tries, code="already_exists"):
        if not wins or request(it) == request(wins[0]):
            yield "a repeat did not get its own tenant", it
    for it in of(tries, code="refused"):
        if it["answered"] < fate.ordered["delete"]:
            yield "a repeat did not get its own tenant", it


def dismissals(orders: list[Event]) -> Endings:
    ends = Endings()
    for order in of(orders, kind="dismiss", role="operator"):
        leaver = order["fields"]["label"]
        issued = of(orders, kind="issue", by=leaver) if order["fields"]["with_issued"] else []
        for label in [leaver, *(it["fields"]["label"] for it in issued)]:
            ends.note(label, order)
    return ends


def bar_of_order(order: Event, ends: Endings) -> str:
    if order["sent"] > ends.done[order["by"]]:
        return "a revoked administrator"
    if not is_allowed(order["role"], order["kind"]):
        return "too low a role"
    return "bad input" if "bad" in order["fields"] else ""


def check_administrators(orders: list[Event]) -> Findings:
    ends, [listing] = dismissals(orders), of(orders, kind="tenants", outcome="ok")
    tenants, lawful = {row["name"] for row in listing["reply"]}, []
    for order in orders:
        bar, code = bar_of_order(order, ends), order.get("code")
        codes = {"usage" if bar == "bad input" else "forbidden"}
        if not bar:
            lawful.append(order)
            is_leaving = order["answered"] > ends.ordered[order["by"]]
            codes = CODES.get(order["kind"], set()) | (codes if is_leaving else set())
        if bar and order["outcome"] == "ok":
            yield f"{bar} was served", order
        elif order["outcome"] == "no" and code not in codes:
            yield "an order failed with the wrong code", order
        elif code == "usage" and order["reply"]["error"].get("field") not in order["fields"]["bad"]:
            yield "the bad field was not named", order
        if (
            order["role"] != "operator"
            and order["kind"] != "create"
            and "secret:" in json.dumps(order["reply"])
        ):
            yield "a secret was shown to a lower role", order
    deleted = {it["tenant"] for it in of(lawful, kind="delete")}
    made = {it["tenant"] for it in of(lawful, kind="create", outcome="ok")} - deleted
    asked = {it["tenant"] for it in of(lawful, kind="create")} - deleted
    if wrong := (made - tenants) | ((tenants & {it["tenant"] for it in orders}) - asked):
        yield "a tenant is lost, or should not exist", {"names": sorted(wrong)}
    for name, audit in {it["tenant"]: it for it in of(orders, kind="audit", outcome="ok")}.items():
        yield from check_audit(of(lawful, tenant=name), audit)


def may_find_it_done(order: Event, lawful: list[Event]) -> bool:
    """Whether a suspension or resumption may have met its own result, with no opposite order in between."""
    if order["kind"] not in OPPOSITES:
        return False
    opposed = [it for it in lawful if it["kind"] in OPPOSITES[order["kind"]] and it["outcome"] == "ok"]
    since = max((it["sent"] for it in opposed if it["answered"] < order["sent"]), default=None)
    alike = [it for it in lawful if it["kind"] == order["kind"] and it is not order and it["outcome"] != "no"]
    return since is None or any(since < it["answered"] and it["sent"] < order["answered"] for it in alike)


def check_audit(lawful: list[Event], audit: Event) -> Findings:
    """Each change is there under its administrator's label, and none is put down to anyone else."""

    def entry(by: str, change: str, detail: object) -> tuple[str, str, object]:
        return by, change, None if change == "rotate-secret" else detail

    rows = [it for it in audit["reply"]["changes"] if it["change"] in AUDITED.values()]
    named = Counter(entry(it["by"], it["change"], it.get("label", it.get("bytes"))) for it in rows)
    # Orders that overlap may share one change, which then names any one of their administrators.
    possible, due = set(), defaultdict(list)
    for order in (it for it in lawful if it["kind"] in AUDITED):
        kind, fields = order["kind"], order["fields"]
        change = entry(order["by"], AUDITED[kind], fields.get("label", fields.get("quota_bytes")))
        if order.get("code") != "forbidden":
            possible.add(change)
        # Several administrators suspend and resume this tenant at once, so one may find it done already.
        may_be_idle = order["tenant"].startswith("ordered") and may_find_it_done(order, lawful)
        if order["outcome"] == "ok" and order["answered"] < audit["sent"] and not may_be_idle:
            result = order["reply"]["secret"] if kind == "rotate" else fields.get("quota_bytes")
            due[result or order["sent"]].append(change)
    wrong: list[object] = [*(named.keys() - possible)]
    wrong += {it["by"] for it in audit["reply"]["changes"]} - {it["by"] for it in lawful}
    if audit["tenant"].startswith(REWOUND):
        wrong += {"reinstate"} - {it["change"] for it in audit["reply"]["changes"]}
    for changes in sorted(due.values(), key=len):
        change = max(changes, key=lambda it: named[it])
        named[change] -= 1
    if wrong := wrong + [*-named]:
        yield "the audit does not say who ordered each change", {"tenant": audit["tenant"], "changes": wrong}


def check_tenant(events: list[Event], faults: list[Event]) -> Findings:
    orders = of(events, subject="order")
    yield from check_data(events)
    yield from check_access(events, faults)
    yield from check_credentials(orders)
    yield from check_rotations(orders)
    yield from check_sign_ups(orders)


def lies(events: list[Event], barred: dict[str, list[Event]]) -> Iterator[tuple[str, Event, Event]]:
    """Each finding, with an event and the change to it that must give that finding."""

    def last(prefix: str, **fields: object) -> Event:
        return [it for it in of(events, **{"outcome": "ok"} | fields) if it["tenant"].startswith(prefix)][-1]

    for bar in ["a revoked secret", "a suspended tenant", "a read-only secret", "a flawed form"]:
        for subject in (
            ["set:objects"] if bar == "a flawed form" else ["set:objects", "log:append", "log:file"]
        ):
            *_, write = (
                it for it in of(barred[bar], subject=subject, kind="write") if "Timeout" not in it["error"]
            )
            final = last(write["tenant"], subject=subject, kind="final")
            added = (
                {"ids": [*final["ids"], write["id"]]}
                if "ids" in final
                else {"log": final["log"] + write["id"]}
            )
            yield f"{bar} was served", write, {"outcome": "ok", "length": 0}
            yield f"{bar} has written", final, added
    for bar in ["a revoked administrator", "too low a role", "bad input"]:
        yield (
            f"{bar} was served",
            of(barred[bar], kind="create")[-1],
            {"outcome": "ok", "reply": {"secret": None}},
        )
    read, final = (last("smooth", subject="log:file", kind=kind) for kind in ("write", "final"))
    for error in ["WRONGPASS", "SUSPENDED", "NOPERM"]:
        yield "a good secret was turned down", read, {"error": error}
    early = of(events, tenant=read["tenant"], label="own")[0]
    yield "an error with no fault", early, {"error": "TRYAGAIN"}
    yield "an acknowledged write is lost", final, {"log": ""}
    yield "an acknowledged write is lost", last("customer", subject="log:append", kind="final"), {"log": ""}
    form = last("customer", is_form=True)
    final = last(form["tenant"], subject="set:objects", kind="final")
    yield "a listing lacks", final, {"ids": [it for it in final["ids"] if it != form["id"]]}
    yield "data has changed", last("customer", kind="fetch"), {"intact": False}
    yield "data has changed", last("customer", subject="stock"), {"stock": STOCK | {"rules": 0}}
    message = last("customer", kind="message")
    revocation = last(message["tenant"], kind="revoke")
    late = {"label": revocation["fields"]["label"], "sent": revocation["answered"] + 0.001}
    yield "a revoked secret was served", message, late
    yield "a run did not end", last("aimed", kind="exit", has_spoken=True), {"status": None}
    yield "a connection stayed open", last("aimed", kind="close"), {"is_closed": False}
    status = last("", subject="status")
    yield "a tenant was refused", status, {"rows": [status["rows"][0] | {"state": "refused"}]}
    yield "a run did not go over", last("smooth", kind="lasted"), {"status": LOST_VOLUME}
    listing = last(message["tenant"], kind="credentials")
    yield "the list of credentials", listing, {"reply": []}
    yield "the list of credentials", listing, {"reply": [*listing["reply"], revocation["fields"]]}
    # A changed secret shows only beside a second reply that has one.
    told = Counter(it["tenant"] for it in of(events, kind="create", outcome="ok") if it["reply"]["secret"])
    names = (it["tenant"] for it in of(events, kind="rotate", outcome="ok"))
    *_, rotated = (name for name in names if name.startswith("signed") and told[name] > 1)
    deleted = last("signed", kind="delete")["tenant"]
    first, *_, repeat = of(events, tenant=rotated, kind="create", outcome="ok")
    yield "one name gave two tenants", first, {"reply": {"secret": "another"}}
    yield "one name gave two tenants", first, {"by": "another"}
    yield "a repeat has an ended secret", first, {"reply": repeat["reply"]}
    yield "a repeat has an ended secret", repeat, {"reply": first["reply"]}
    for code in CODES["create"]:
        yield "a repeat did not get", repeat, {"outcome": "no", "code": code}
    refusal = last(deleted, outcome="no", code="refused")
    yield "a repeat brought a deleted", refusal, {"outcome": "ok", "reply": first["reply"]}
    bad = last("bad", outcome="no")
    yield "an order failed with the wrong code", first, {"outcome": "no", "code": "forbidden"}
    yield "the bad field was not named", bad, {"reply": {"error": {"field": "body"}}}
    yield "a secret was shown", last("ordered", role="viewer", kind="show"), {"reply": first["reply"]}
    yield "the audit does not say", last("ordered", kind="add"), {"by": "another"}
    denial = {"outcome": "no", "code": "forbidden"}
    yield "the audit does not say", last("ordered", kind="create"), denial
    audit, listing = last("ordered", kind="audit"), last("", kind="tenants")
    yield (
        "the audit does not say",
        audit,
        {"reply": {"changes": [*audit["reply"]["changes"], {"by": "admin", "change": "other"}]}},
    )
    rotations = of(events, tenant=audit["tenant"], kind="rotate", outcome="ok")
    yield "a rotation gave a secret", rotations[-1], {"reply": rotations[0]["reply"]}
    yield "a rotation gave a secret", last(rotated, kind="rotate"), {"reply": first["reply"]}
    dropped = [(audit, change) for change in ("rotate-secret", "suspend", "resume")]
    for shown, change in [*dropped, (last(REWOUND, kind="audit"), "reinstate")]:
        rest = [it for it in shown["reply"]["changes"] if it["change"] != change]
        yield "the audit does not say", shown, {"reply": {"changes": rest}}
    yield "a tenant is lost", listing, {"reply": [it for it in listing["reply"] if it["name"] != rotated]}
    for name in (deleted, bad["tenant"]):
        yield "a tenant is lost", listing, {"reply": [*listing["reply"], {"name": name}]}


def main() -> None:
    events = [json.loads(line) for path in Path(sys.argv[1]).glob("*.jsonl") for line in path.open()]
    events.sort(key=lambda event: event["answered"])
    orders, faults = of(events, subject="order"), of(events, subject="fault") + of(events, subject="status")
    tenants, barred, ends = defaultdict(list), defaultdict(list), dismissals(orders)
    for event in events:
        tenants[event["tenant"]].append(event)
    found = list(check_administrators(orders))
    for order in orders:
        barred[bar_of_order(order, ends)].append(order)
    for group in tenants.values():
        found += check_tenant(group, faults)
        access = Access(of(group, subject="order"))
        for event in (it for it in group if "label" in it and it["subject"] != "ending"):
            barred[access.bar(event)].append(event)
    for name, detail in found[:30]:
        print("VIOLATION", name, str(detail)[:700])
    print(len(events), "events:", dict(Counter(it["kind"] for it in events if it["outcome"] == "ok")))
    print("had to fail:", {bar: len(group) for bar, group in barred.items() if bar})
    print("orders that failed:", dict(Counter(it["code"] for it in orders if "code" in it)))
    planted, unnoticed = list(lies(events, barred)), []
    for finding, event, change in planted:
        group = [event | change if it is event else it for it in tenants[event["tenant"]]]
        findings = [*check_administrators([event | change if it is event else it for it in orders])]
        findings += check_tenant(group, faults)
        if not any(it[0].startswith(finding) and it not in found for it in findings):
            unnoticed.append(finding)
    print(f"{len(found)} violations; of {len(planted)} planted lies, these went unnoticed: {unnoticed}")
    raise SystemExit(bool(found or unnoticed))


if __name__ == "__main__":
    main()
