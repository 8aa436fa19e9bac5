import os
import time
from collections.abc import Callable
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


@pytest.fixture(scope="session")
def spareline() -> Path:
    """The command under test: SPARELINE_PROGRAM, or else the newest that cargo has built."""
    if program := os.environ.get("SPARELINE_PROGRAM"):
        return Path(program).resolve()
    built = list(ROOT.glob("target/*/spareline"))
    assert built, "run `cargo build` first"
    return max(built, key=lambda path: path.stat().st_mtime)


@pytest.fixture
def wait_until() -> Callable[[str, Callable[[], object]], None]:
    def wait(what: str, holds: Callable[[], object]) -> None:
        deadline = time.monotonic() + 120
        while not holds():
            assert time.monotonic() < deadline, f"gave up waiting until {what}"
            time.sleep(0.2)

    return wait
