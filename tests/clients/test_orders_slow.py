"""Orders that take longer than their callers expect."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from lab import Labs
from s3 import Store
from test_api import serve
from test_disks_hung_folders import begin_fault, restart_with_bad_disk
from waiting import eventually, within


@pytest.mark.bug("B939")
def test_a_stopping_api_finishes_a_request_that_makes_headway(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    Store.with_bucket(lab, lab.tenants[0]).put("film", os.urandom(32 << 20))
    link = lab.proxy(lab.address("host-0", "peers"), down=4 << 20)
    api = serve(lab, "--timeout=5s", f"--via=host-0=127.0.0.1:{link.address[1]}")
    with ThreadPoolExecutor() as pool:
        cloning = pool.submit(api.call, "POST", "/v1/tenants/t00000/clone", {"name": "copy"})
        eventually("it has begun", lambda: link.connections)
        api.process.terminate()
        assert cloning.result().status == 201
    assert api.process.wait(60) == 0


@pytest.mark.bug("B885")
def test_a_clone_that_was_left_in_doubt_is_not_said_to_have_made_nothing(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    assert lab.insist(lab.tenants[0], "SET", "k", "v") == "OK"
    restart_with_bad_disk(lab, "host-1")
    fault = begin_fault(lab, "host-1", "is-slow")
    order = "--timeout=2s tenant clone t00000 --as copy --host host-1".split()
    clone = lab.spawn(
        lab.program, "--config", lab.cluster["admin_config"], *order, stderr=subprocess.PIPE, text=True
    )
    time.sleep(1.5)
    lab.kill("host-0")
    _, said = clone.communicate(timeout=60)
    fault.unlink()
    if "no tenant was made" in said:
        assert not within(5, lambda: "copy" in [it["name"] for it in lab.status()["tenants"]])


@pytest.mark.bug("B1020")
def test_an_abandoned_resume_of_a_host_is_not_sent_again(labs: Labs) -> None:
    lab = labs.start(tenants=0)
    links = {name: lab.proxy(lab.address(name, "peers")) for name in lab.replicas}
    api = serve(lab, *(f"--via={name}=127.0.0.1:{it.address[1]}" for name, it in links.items()))
    assert api.call("POST", "/v1/hosts/host-0/resume").status < 300
    with closing(api.connect()) as caller:
        # The order reads, and then writes. The read's answer is held until nothing more can be sent.
        for link in links.values():
            link.replying.clear()
        caller.request("POST", "/v1/hosts/host-0/resume", headers={"Authorization": f"Bearer {api.token}"})
        time.sleep(0.15)
        for link in links.values():
            link.asking.clear()
            link.replying.set()
        time.sleep(1)
    time.sleep(1)
    for link in links.values():
        link.break_connections()
    lab.admin("host", "drain", "host-0")
    for link in links.values():
        link.asking.set()
    eventually("the links are back", lambda: api.call("GET", "/v1/admins").status == 200)
    assert eventually("the ledger answers", lambda: (it := lab.status())["complete"] and it)["hosts"][0][
        "draining"
    ]
