"""One fleet for the whole run, and an empty tenant for each test."""

import os
import shutil
from collections.abc import Iterator

import pytest
from fleet import ROOT, Fleet, Tenant, running
from programs import Runner

os.environ["PATH"] = f"{ROOT / '.tools/bin'}{os.pathsep}{os.environ['PATH']}"


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--no-skips", action="store_true", help="fail a test whose program is not installed")


def pytest_runtest_setup(item: pytest.Item) -> None:
    for program in (mark.args[0] for mark in item.iter_markers("needs")):
        if shutil.which(program) is None:
            cause = f"{program} is not installed; with micromamba on the PATH, scripts/test fetches it"
            if item.config.getoption("--no-skips"):
                pytest.fail(cause, pytrace=False)
            pytest.skip(cause)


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


@pytest.fixture
def runner(fleet: Fleet, tenant: Tenant) -> Runner:
    return Runner(fleet, tenant)
