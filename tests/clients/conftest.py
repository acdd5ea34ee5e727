"""One fleet for the whole run, and an empty tenant for each test."""

import os
import shutil
from collections.abc import Iterator

import pytest
from fleet import ROOT, Fleet, Tenant, running

os.environ["PATH"] = f"{ROOT / '.tools/bin'}{os.pathsep}{os.environ['PATH']}"


@pytest.fixture(scope="session")
def fleet(tmp_path_factory: pytest.TempPathFactory, request: pytest.FixtureRequest) -> Iterator[Fleet]:
    folder = tmp_path_factory.mktemp("fleet")
    with running(folder, "--hosts", "3", "--tenants", "3") as started:
        yield started
    if not request.session.testsfailed:
        shutil.rmtree(folder)


@pytest.fixture
def tenant(fleet: Fleet) -> Tenant:
    return fleet.new_tenant()
