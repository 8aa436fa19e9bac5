"""The state that a host keeps for a restore to step 0."""

import tempfile
from types import SimpleNamespace

import pytest

from spareline._native import Bytes
from spareline.state.initial import InitialState


@pytest.mark.parametrize("size", [10, 1 << 20], ids=["buffered", "large"])
def test_a_full_disk_does_not_keep_a_host_from_starting(tmp_path, monkeypatch, size):
    monkeypatch.setattr(tempfile, "TemporaryFile", lambda **_: open("/dev/full", "r+b"))  # noqa: SIM115
    installed = []
    state = SimpleNamespace(
        size_bytes=lambda: size,
        snapshot=lambda *_: SimpleNamespace(bytes=Bytes(b"x" * size)),
        install=lambda shard: installed.append(bytes(shard)),
        masters=SimpleNamespace(changed=lambda: None),
    )
    InitialState(state, tmp_path).install()
    assert installed == [b"x" * size]
