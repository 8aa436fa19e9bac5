"""A pytest plugin that runs each test on its own cores, as many as its mark `cores` asks for."""

import os
from collections.abc import Generator

import pytest
from cores import Lease

#: For a test without the mark.
DEFAULT_CORES = 2

lease = Lease()


class EarlyFailures:
    """Prints each failure at once. Pytest would name it only when the whole suite has ended."""

    def __init__(self, config: pytest.Config) -> None:
        self.config = config

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        if report.failed:
            terminal = self.config.get_terminal_writer()
            terminal.write(f"\nFAILED {report.nodeid}\n{report.longreprtext}\n", flush=True)


def pytest_configure(config: pytest.Config) -> None:
    if not hasattr(config, "workerinput"):
        config.pluginmanager.register(EarlyFailures(config))


@pytest.hookimpl(tryfirst=True)
def pytest_load_initial_conftests() -> None:
    """Importing PyTorch and the tests keeps a worker's core busy for many seconds."""
    if "PYTEST_XDIST_WORKER" in os.environ:
        lease.hold(1)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_finish() -> None:
    """No worker gets a test until all of them have had a core on which to collect."""
    lease.release()
    lease.meter.charge("collection")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item: pytest.Item) -> Generator[None, object, object]:
    mark = item.get_closest_marker("cores")
    # A long test queues behind the other suites. A quick one keeps the cores of the test before
    # it, since it would wait far longer than it runs.
    if mark and mark.args[0] > 1:
        lease.release()
    lease.hold(mark.args[0] if mark else DEFAULT_CORES)
    result = yield
    lease.meter.charge(item.nodeid)
    return result


@pytest.hookimpl(tryfirst=True)
def pytest_sessionfinish() -> None:
    lease.release()
