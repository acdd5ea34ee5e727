"""The operator's commands, after an unusual history or with unusual words."""

import hashlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from archives import Archive
from fleet import KEELBOX
from installed import argv_of, install
from lab import Labs
from mock_bucket import Delay, MockBucket
from operating import back_up, consent, create, restore
from test_administrators import first_of
from test_api import serve
from waiting import eventually


@pytest.mark.bug("B1163")
def test_an_idempotency_key_outlasts_the_reuse_of_its_name(labs: Labs) -> None:
    lab = labs.start(hosts=1, tenants=0)
    for key in "first", "second":
        create(lab, "acme", f"--idempotency-key={key}")
        lab.admin("tenant", "delete", "acme", "--yes", "--id", lab.id_of("acme"))
    repeat = lab.operate("tenant", "create", "acme", "--idempotency-key=first")
    assert "has since been deleted" in repeat.stderr, "one key has made two tenants"


@pytest.mark.bug("B2401")
def test_repeats_that_overlap_all_find_their_tenant_under_a_used_name(labs: Labs) -> None:
    api = serve(labs.start(hosts=1, tenants=0))

    def sign_up(key: int, turn: int) -> str:
        # Some begin just before the first has made the tenant.
        time.sleep(turn * 0.003)
        reply = api.call("POST", "/v1/tenants", {"name": "acme"}, {"Idempotency-Key": str(key)})
        assert reply.status == 201, reply.body
        return str(reply.body["secret"])

    with ThreadPoolExecutor(8) as pool:
        for key in range(20):
            assert len(set(pool.map(sign_up, [key] * 8, range(8)))) == 1
            which = {"id": api.call("GET", "/v1/tenants/acme").body["id"]}
            assert api.call("DELETE", "/v1/tenants/acme", which).status == 200


@pytest.mark.bug("B1165")
def test_a_read_only_script_leaves_a_restores_token_valid(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    [tenant] = lab.tenants
    lab.insist(tenant, "SET", "key", "value")
    backup = back_up(lab, tenant)
    token, _ = consent(lab, tenant, backup)
    lab.insist(tenant, "EVAL_RO", text := b"return redis.call('GET', KEYS[1])", 1, "key")
    assert lab.ask(tenant, "EVALSHA_RO", hashlib.sha1(text).hexdigest(), 1, "key") == b"value"
    status, said = restore(lab, tenant, backup, token)
    assert status == 0, f"the token is void: {said}"


@pytest.mark.root
@pytest.mark.bug("B1166")
def test_an_administrator_creates_tenants_after_copies_is_lowered(labs: Labs) -> None:
    lab = install(labs, tenants=0, top="copies = 3")
    older = first_of(lab).issue("signups", "provisioner")
    fleet_file = lab.folder / "fleet.toml"
    fleet_file.write_text(fleet_file.read_text().replace("copies = 3", "copies = 2"))
    subprocess.run([KEELBOX, "init", fleet_file, "--out", lab.folder / "fleet"], check=True)
    lab.kill(*lab.hosts)
    lab.start(*lab.hosts)
    older.json("tenant create acme")
    older.json("tenant create placed --host host-0")
    assert [it["wanted_copies"] for it in older.json("status")["tenants"]] == [2, 2]


@pytest.mark.bug("B1167")
def test_a_time_with_a_named_zone_is_not_said_to_lack_one(labs: Labs) -> None:
    archive = Archive.beside(labs.start(hosts=1, tenants=0))
    ran = archive.attempt("tenant", "recover", "acme", "--as=back", "--at=2026-01-05T15:00[Europe/Paris]")
    assert "names no time zone" not in ran.stderr, "a named zone is taken for none"


@pytest.mark.bug("B3069")
def test_a_restore_refuses_a_drained_host(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    backup = back_up(lab, tenant := lab.tenants[0])
    lab.admin("host", "drain", *(drained := lab.others(tenant)))
    status, said = restore(lab, tenant, backup, consent(lab, tenant, backup)[0], "--on", *drained)
    assert status == 1 and "is drained" in said


@pytest.mark.bug("B3068")
def test_status_waits_for_a_link_to_a_distant_replica_to_open(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    text = Path(lab.cluster["admin_config"]).read_text()
    ways = [lab.proxy(lab.address(replica, "peers")) for replica in lab.replicas]
    for way in ways:
        way.flowing.clear()
        text = text.replace(f':{way.target[1]}"', f':{way.address[1]}"')
    (far := lab.folder / "far.toml").write_text(text)
    with ThreadPoolExecutor() as pool:
        status = pool.submit(lab.operate, "status", "--config", far)
        eventually("it dials", lambda: all(way.connections for way in ways))
        time.sleep(1.2)
        for way in ways:
            way.flowing.set()
        assert "1 of 1 groups have a leader" in status.result().stdout


@pytest.mark.bug("B3221")
def test_a_recovery_goes_elsewhere_if_the_host_that_it_chose_is_drained(labs: Labs) -> None:
    bucket = MockBucket(labs, lab := labs.start("--copies=1", hosts=2))
    lab.insist(tenant := lab.tenants[0], "SET", "key", "value")
    bucket.client().once()
    (chosen, other), attempts, delay = lab.hosts, labs.folder / "attempts", Delay("GET")
    lab.admin("host", "drain", other)
    archive = bucket.client(lambda request: delay(request) if attempts.exists() else None)
    with ThreadPoolExecutor() as pool:
        made = pool.submit(archive.recover, tenant.name, "back", f"--attempts={attempts}")
        assert delay.caught.wait(60)
        lab.admin("host", "resume", other)
        lab.admin("host", "drain", chosen)
        delay.over.set()
        assert made.result().host == other


@pytest.mark.bug("B3143")
def test_a_zone_is_judged_with_a_replica_that_has_moved_there_since_the_callers_file(labs: Labs) -> None:
    lab = install(
        labs, hosts=1, replicas=1, tenants=0, keys={"host-0": 'zone = "a"', "ledger-0": 'zone = "b"'}
    )
    (older := lab.folder / "older.toml").write_text(Path(lab.cluster["admin_config"]).read_text())
    plan = lab.folder / "fleet.toml"
    plan.write_text(plan.read_text().replace('zone = "b"', 'zone = "a"'))
    lab.admin("init", str(plan), "--out", f"{lab.folder}/fleet")
    assert "no majority" in lab.operate("can-stop", "--zone=a").stderr
    lab.stop("ledger-0")
    lab.nodes["ledger-0"]["argv"] = argv_of(lab.folder / "fleet", "ledger-0")
    lab.start("ledger-0")
    lab.settle()
    assert "no majority" in lab.operate("can-stop", "--zone=a", "--config", older).stderr, (
        "the zone's replica is not judged"
    )
