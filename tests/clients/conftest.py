"""One fleet for the whole run, and an empty tenant for each test."""

import os
import re
import resource
import shutil
from collections.abc import Generator, Iterator
from contextlib import nullcontext
from pathlib import Path

import pytest
from fleet import ROOT, Fleet, Tenant, running
from lab import Labs
from namespaces import private
from programs import Runner

os.environ["PATH"] = f"{ROOT / '.tools/bin'}{os.pathsep}{os.environ['PATH']}"
IS_ROOT = os.geteuid() == 0
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--no-skips", action="store_true", help="fail a test whose program is not installed")


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    for item in items:
        for mark in item.iter_markers("bug"):
            item.extra_keyword_matches.update(mark.args)
    # Those that ask for more time start first, so that none runs alone at the end.
    items.sort(key=lambda item: item.get_closest_marker("timeout") is None)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item: pytest.Item) -> Generator[None, None, None]:
    """An open bug excuses only the failure that it names. Its test may pass: some show only at times."""
    try:
        yield
    except AssertionError as failure:
        for mark in item.iter_markers("bug"):
            if "open" in mark.kwargs and re.search(mark.kwargs["open"], str(failure)):
                pytest.xfail(f"{mark.args[0]} is open")
        raise


def pytest_runtest_setup(item: pytest.Item) -> None:
    programs = [mark.args[0] for mark in item.iter_markers("needs")]
    lacks = [f"{it} is not installed; see scripts/setup-tools" for it in programs if not shutil.which(it)]
    if item.get_closest_marker("root") and not IS_ROOT:
        lacks.append("it needs root")
    if lacks and item.config.getoption("--no-skips"):
        pytest.fail(lacks[0], pytrace=False)
    if lacks:
        pytest.skip(lacks[0])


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


@pytest.fixture
def labs(tmp_path: Path) -> Iterator[Labs]:
    """For a test that needs fleets of its own. It cannot also reach the shared `fleet`."""
    folder = tmp_path / "labs"
    folder.mkdir()
    with private(folder) if IS_ROOT else nullcontext(), Labs(folder) as made:
        yield made
    shutil.rmtree(folder)
