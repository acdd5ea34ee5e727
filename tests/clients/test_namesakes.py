"""A name passes to a stranger once its tenant is deleted, and no order for the one acts on the other."""

import json
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
import redis
from api import Reply
from archives import Archive, registered, tenant_in
from lab import Lab, Labs
from test_api import checked, serve
from test_archive import names, now
from test_archive_drill import recover_all
from test_archive_recoveries import lose
from test_upgrade import HOUR, wall_clock
from waiting import eventually, within


def give_away(lab: Lab, name: str, *flags: str) -> str:
    """Deletes the tenant, has a stranger take its name and write, and gives the first one's id."""
    earlier = lab.id_of(name)
    lab.admin("tenant", "delete", name, "--yes", *flags)
    stranger = tenant_in(lab.admin("tenant", "create", name, "--host=host-0", "--json"))
    lab.insist(stranger, "SET", "key", "the stranger's")
    return earlier


@pytest.mark.bug("B3007")
def test_a_repeated_deletion_spares_the_names_next_tenant(labs: Labs) -> None:
    api = serve(lab := labs.start(hosts=1))
    earlier, later = give_away(lab, name := lab.tenants[0].name), lab.id_of(name)
    path, delete = f"/v1/tenants/{name}", ("tenant", "delete", name, "--yes")
    refusal = checked(api, "DELETE", path)
    assert refusal.code == (409, "refused") and earlier in str(refusal.body) and later in str(refusal.body)
    assert later in lab.operate(*delete).stderr
    assert checked(api, "DELETE", path, {"id": earlier}).status == 200
    lab.admin(*delete, "--id", earlier)
    assert checked(api, "DELETE", path, {"id": "0" * 32}).code == (404, "no_such_tenant")
    assert lab.id_of(name) == later
    for which in {"id": later}, None:
        assert checked(api, "DELETE", path, which).status == 200
    assert not lab.status()["tenants"]


@pytest.mark.bug("B3007")
def test_no_order_with_an_id_acts_on_another_tenant(labs: Labs) -> None:
    api = serve(lab := labs.start(hosts=1))
    earlier, later = give_away(lab, name := lab.tenants[0].name), lab.id_of(name)
    commands = [
        *(f"tenant {it} {name}" for it in ["show", "rotate-secret", "rekey", "suspend", "resume"]),
        f"tenant set-quota {name} 1GiB",
        f"tenant set-limits {name} --connections=9",
        f"tenant credential add {name} web",
        f"tenant credential list {name}",
        f"tenant credential revoke {name} web",
        f"tenant move {name} --to=host-0",
        f"tenant backup {name} --out={labs.folder}/backup",
        f"tenant clone {name} --as=copy",
        f"tenant auditor {name} --out={labs.folder}/auditor",
        f"audit {name}",
    ]
    for command in commands:
        assert "its name reused" in lab.operate(*command.split(), "--id", earlier).stderr, command
        lab.admin(*command.split(), "--id", later)
    requests: list[tuple[str, str, dict[str, object]]] = [
        *(("GET", it, {}) for it in ["", "/credentials", "/audit"]),
        *(("POST", it, {}) for it in ["/rotate-secret", "/suspend", "/resume"]),
        ("PUT", "/quota", {"quota_bytes": 1 << 30}),
        ("PATCH", "/limits", {"connections": 9}),
        ("POST", "/credentials", {"label": "web"}),
        ("DELETE", "/credentials/web", {}),
        ("POST", "/move", {"host": "host-0"}),
        ("POST", "/clone", {"name": "other"}),
    ]
    for method, tail, fields in requests:
        for meant, statuses in (earlier, {404}), (later, {200, 201, 204}):
            query, body = (f"?id={meant}", None) if method == "GET" else ("", fields | {"id": meant})
            assert checked(api, method, f"/v1/tenants/{name}{tail}{query}", body).status in statuses, tail


@pytest.mark.bug("B3008")
def test_a_clone_that_is_held_up_does_not_copy_the_next_tenant_of_its_sources_name(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2, tenants=0)
    lab.admin("tenant", "create", "shop", "--host=host-0")
    lab.pause("host-1")
    with ThreadPoolExecutor() as pool:
        flags = "--as=copy", "--host=host-1", f"--attempts={(attempts := labs.folder / 'attempts')}"
        clone = pool.submit(lab.operate, "tenant", "clone", "shop", *flags, "--timeout=90s")
        eventually("it has begun a try", attempts.exists)
        give_away(lab, "shop")
        lab.kill("host-1")
        lab.start("host-1")
        assert "has been deleted" in clone.result().stderr
    assert [it["name"] for it in lab.status()["tenants"]] == ["shop"]


@pytest.mark.bug("B3009")
def test_a_deletion_that_writes_to_an_archive_leaves_its_note_there(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).once("--every=1day")
    give_away(lab, lab.tenants[0].name, "--archive", archive.url)
    assert recover_all(lose(labs, archive)) == []


def is_held(lab: Lab, *command: str) -> bool:
    """Whether the command is refused the name that it is to give."""
    refusal = "still takes its deleted tenant for living"
    return bool(within(60, lambda: refusal in lab.operate(*command, "--timeout=2s").stderr))


@pytest.mark.bug("B3222")
def test_a_name_waits_until_each_archive_has_noted_a_deletion_that_skipped_it(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1, tenants=2))).once("--every=1day")
    (second := Archive(lab, f"{labs.folder}/second")).once("--every=1day")
    name, other = (it.name for it in lab.tenants)
    lab.admin("tenant", "delete", name, "--yes", "--skip-archive")
    assert is_held(lab, "tenant", "create", name)
    assert is_held(lab, "tenant", "clone", other, "--as", name)
    assert is_held(lab, "tenant", "recover", other, "--as", name, "--from", archive.url)
    second.once("--every=1day")
    # The ledger keeps it through a restart.
    lab.stop(*lab.replicas)
    lab.start(*lab.replicas)
    assert is_held(lab, "tenant", "create", name)
    archive.once("--every=1day")
    lab.admin("tenant", "create", name)
    assert [it.name for it in recover_all(lose(labs, archive))] == [other]


@pytest.mark.bug("B3222")
def test_a_held_name_is_free_for_its_own_tenant_and_once_the_archive_is_retired(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).once("--every=1day")
    lab.admin("tenant", "delete", name := lab.tenants[0].name, "--yes", "--skip-archive")
    archive.recover(name, name)
    lab.admin("tenant", "delete", name, "--yes", "--skip-archive", "--id", lab.id_of(name))
    assert is_held(lab, "tenant", "create", name)
    lab.admin("archive", "retire", *registered(lab))
    lab.admin("tenant", "create", name)


@pytest.mark.bug("B3222")
def test_a_running_archiver_frees_a_name_before_its_next_round_is_due(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).start("--every=1day")
    eventually("it has made its round", lambda: any(not it["behind"] for it in registered(lab).values()))
    give_away(lab, lab.tenants[0].name, "--skip-archive")
    assert recover_all(lose(labs, archive)) == []


@pytest.mark.bug("B3222", open="the deleted tenant is back")
def test_a_deletion_is_not_undone_by_a_recovery_from_an_old_copy_of_the_archive(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).once("--every=1day")
    old = Archive(lab, str(shutil.copytree(archive.folder, labs.folder / "old")))
    give_away(lab, lab.tenants[0].name, "--archive", archive.url)
    assert recover_all(lose(labs, old)) == [], "the deleted tenant is back"


@pytest.mark.bug("B3293")
def test_a_name_waits_for_the_note_of_a_deletion_that_a_timers_round_lets_through(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).once("--every=1day")
    lab.insist(tenant := lab.tenants[0], "SET", "key", "last")
    deletion = lab.spawn(lab.program, f"--config={lab.folder}", "tenant", "delete", tenant.name, "--yes")
    eventually("it holds the writes", lambda: lab.ask(tenant, "SET", "key", "last") != "OK")
    deletion.send_signal(signal.SIGSTOP)
    archive.once("--every=1day")
    deletion.send_signal(signal.SIGCONT)
    if deletion.wait():
        pytest.skip("the round outlasted the hold")
    assert is_held(lab, "tenant", "create", tenant.name)
    archive.once("--every=1day")
    lab.admin("tenant", "create", tenant.name)
    assert recover_all(lose(labs, archive)) == []


@pytest.mark.bug("B3294")
def test_a_repeated_deletion_spares_the_names_next_tenant_after_an_outage_of_days(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    earlier, later = give_away(lab, name := lab.tenants[0].name), lab.id_of(name)
    lab.stop(*lab.nodes)
    lab.start(*lab.nodes, env=labs.enter_context(wall_clock(lab.folder, int(time.time()) + 72 * HOUR)))
    lab.settle()
    assert earlier in lab.operate("tenant", "delete", name, "--yes").stderr
    assert lab.id_of(name) == later


@pytest.mark.bug("B3420")
@pytest.mark.parametrize("was_recovered", [False, True])
def test_a_lost_fleets_deleted_tenant_comes_back_only_by_its_id(labs: Labs, was_recovered: bool) -> None:
    archive = Archive.beside(lab := labs.start(hosts=1, tenants=2))
    name, other = (it.name for it in lab.tenants)
    lab.insist(lab.tenants[0], "SET", "key", "the first's")
    archive.once("--every=1day")
    time.sleep(2)
    at, first = now(), lab.id_of(name)
    time.sleep(1)
    if was_recovered:
        recover_all(archive := lose(labs, archive))
        archive.once("--every=1day")
    last = archive.lab.id_of(name)
    archive.lab.admin("tenant", "delete", name, "--yes", "--archive", archive.url, "--id", last)
    archive.lab.admin("tenant", "create", name)
    ran = (new := lose(labs, archive)).attempt("archive", "recover", "--at", at, f"--out={labs.folder}/out")
    assert ran.returncode == 0 and f"{name} is left out" in ran.stderr, ran.stderr
    assert f"--id {last}" in new.failure("tenant", "recover", name, "--as", name)
    assert names(new.lab) == {other}
    assert (
        new.lab.insist(new.recover(name, "back", "--at", at, "--id", first), "GET", "key") == b"the first's"
    )


@pytest.mark.bug("B3620")
def test_a_strangers_clone_does_not_pass_for_a_recovery_of_the_names_first_tenant(labs: Labs) -> None:
    """The two clones' generations and versions follow one another, as a recovery's and its source's do."""
    archive, [template] = Archive.beside(lab := labs.start(hosts=1)), lab.tenants
    clone = "tenant", "clone", template.name, "--as", "shop", "--json"
    lab.insist(template, "SET", "theme", "1")
    first = tenant_in(lab.admin(*clone))
    archive.once("--every=1day")
    lab.insist(first, "SET", "key", "the first's")
    archive.once("--every=1day")
    time.sleep(2)
    at = now()
    time.sleep(1)
    lab.admin("tenant", "delete", "shop", "--yes", "--archive", archive.url)
    lab.admin("tenant", "set-quota", template.name, "8GiB")
    lab.insist(template, "SET", "theme", "2")
    lab.admin(*clone)
    archive.once("--every=1day")
    ran = (new := lose(labs, archive)).attempt("archive", "recover", "--at", at, f"--out={labs.folder}/out")
    assert ran.returncode == 1 and "cannot recover shop: another tenant has had the name" in ran.stderr
    assert names(new.lab) == {template.name}


@pytest.mark.bug("B3421")
def test_a_repeated_deletion_spares_the_names_next_tenant_after_a_fleets_recovery(labs: Labs) -> None:
    """One name has passed on before the loss, and the other does so after it."""
    (archive := Archive.beside(lab := labs.start(hosts=1, tenants=2))).once("--every=1day")
    before, after = (it.name for it in lab.tenants)
    give_away(lab, before, "--archive", archive.url)
    lab.admin("tenant", "delete", after, "--yes", "--archive", archive.url)
    archive.once("--every=1day")
    recover_all(new := lose(labs, archive))
    new.lab.admin("tenant", "create", after)
    for name in after, before:
        delete, later = ("tenant", "delete", name, "--yes", "--skip-archive"), new.lab.id_of(name)
        assert f"The last {name} is {later}" in new.lab.operate(*delete).stderr
        assert new.lab.id_of(name) == later
        new.lab.admin(*delete, "--id", later)
    assert not names(new.lab)


@pytest.mark.bug("B3010")
def test_forgetting_does_not_guess_a_tenant_while_the_fleet_cannot_be_asked(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).once()
    earlier = give_away(lab, name := lab.tenants[0].name, "--archive", archive.url)
    forget = "archive", "forget", name, "--yes"
    assert "cannot ask the fleet" in archive.failure(*forget, "--config=mistyped.toml")
    with lab.paused(*list(lab.replicas)[:2]):
        assert "cannot ask the fleet" in archive.failure(*forget, "--timeout=1s")
    assert {it["id"] for it in archive.listed(name)} == {earlier}
    archive.command(*forget, "--id", earlier)
    archive.once()
    assert earlier in archive.failure(*forget), "a repeat erases the stranger"


@pytest.mark.bug("B2401")
def test_sign_ups_that_overlap_on_a_distant_ledger_all_find_their_tenant(labs: Labs) -> None:
    """Some repeat reads the tombstone before the tenant is made, and its key's mark after."""
    api = serve(lab := labs.start(hosts=1, tenants=0, rtt="30ms"))

    def repeat(name: str, turn: int) -> Reply:
        with closing(links[turn]) as link:
            time.sleep(0.003 * turn)
            return api.call("POST", "/v1/tenants", {"name": name}, {"Idempotency-Key": "key"}, link)

    for name in "abcde":
        lab.admin("tenant", "create", name)
        lab.admin("tenant", "delete", name, "--yes")
        links = [api.connect() for _ in range(60)]
        for link in links:
            link.connect()
        with ThreadPoolExecutor(len(links)) as pool:
            replies = list(pool.map(repeat, [name] * len(links), range(len(links))))
        assert not [it.body for it in replies if it.status != 201]
        assert len({json.dumps(it.body) for it in replies}) == 1


@pytest.mark.bug("B3623")
def test_a_customer_comes_back_suspended_from_before_its_earlier_recovery(labs: Labs) -> None:
    (archive := Archive.beside(labs.start(hosts=1))).once()
    time.sleep(2)
    at = now()
    time.sleep(1)
    [tenant] = recover_all(first := lose(labs, archive))
    first.lab.admin("tenant", "suspend", tenant.name)
    first.once()
    [back] = recover_all(second := lose(labs, first), "--at", at)
    with pytest.raises(redis.RedisError, match="suspended"):
        second.lab.redis(back, retry=None).dbsize()
