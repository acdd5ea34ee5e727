"""One fleet for the whole run, and an empty tenant for each test."""

import os
import random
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
from waiting import thin_margins

os.environ["PATH"] = f"{ROOT / '.tools/bin'}{os.pathsep}{os.environ['PATH']}"
IS_ROOT = os.geteuid() == 0
TOOK = pytest.StashKey[float]()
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


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(
    item: pytest.Item, call: pytest.CallInfo[None]
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """Notes each wait, and each test, that has used over half of its limit."""
    item.stash[TOOK] = item.stash.get(TOOK, 0) + call.duration
    if call.when == "teardown":
        mark, given = item.get_closest_marker("timeout"), item.config.getoption("timeout")
        limit = float(mark.args[0] if mark else item.config.getini("timeout") if given is None else given)
        if 0 < limit / 2 < item.stash[TOOK]:
            thin_margins.append(f"{item.stash[TOOK]:.1f} of {limit:g} s for the whole test")
        item.user_properties += [("thin margin", it) for it in thin_margins]
        thin_margins.clear()
    return (yield)


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter) -> None:
    """`scripts/test` names a file in $THIN_MARGINS, and ends with what that has."""
    if "PYTEST_XDIST_WORKER" in os.environ:
        return
    reports = [it for kind in terminalreporter.stats.values() for it in kind if hasattr(it, "when")]
    lines = [
        f"thin margin: {margin}, in {report.nodeid}\n"
        for report in reports
        for name, margin in getattr(report, "user_properties", [])
        if name == "thin margin"
    ]
    if "THIN_MARGINS" in os.environ:
        with open(os.environ["THIN_MARGINS"], "a") as file:
            file.writelines(lines)
    else:
        terminalreporter.write("".join(lines))


def pytest_runtest_setup(item: pytest.Item) -> None:
    seed = int(os.environ.get("TEST_SEED") or random.SystemRandom().getrandbits(32))
    print(f"TEST_SEED={seed} repeats this test's random choices")
    random.seed(seed)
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
