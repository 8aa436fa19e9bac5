"""A loader's workers are forked while other threads of the host may be inside PyTorch."""

import ctypes
import subprocess
import sys
from pathlib import Path

import pytest
import torch
from torch.utils.data import DataLoader

import spareline.data.workers  # noqa: F401

_EXPORTED = "_ZN2at14clearCallbacksEv"
_MANAGER = "_ZZN2at12_GLOBAL__N_121GlobalCallbackManager3getEvE7manager"
_MUTEX_OFFSET = 32


def profiler_mutex() -> ctypes.c_void_p:
    """PyTorch does not export it, so this looks it up in the library's symbol table."""
    library = Path(torch.__file__).parent / "lib/libtorch_cpu.so"
    table = subprocess.run(["nm", "-p", library], capture_output=True, text=True).stdout
    lines = (line.split() for line in table.splitlines() if line.endswith((_EXPORTED, _MANAGER)))
    offsets = {words[-1]: int(words[0], 16) for words in lines}
    if _MANAGER not in offsets:
        pytest.skip("this build of PyTorch has no symbol table")
    exported = ctypes.cast(ctypes.CDLL(library)[_EXPORTED], ctypes.c_void_p).value
    return ctypes.c_void_p(exported - offsets[_EXPORTED] + offsets[_MANAGER] + _MUTEX_OFFSET)


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux forks its workers")
@pytest.mark.parametrize("has_proc", [True, False])
def test_a_worker_that_is_forked_while_pytorch_holds_its_lock_delivers_batches(
    monkeypatch, has_proc
):
    def open_outside_proc(path, *args, **options):
        if str(path).startswith("/proc/"):
            raise FileNotFoundError(path)
        return open(path, *args, **options)

    if not has_proc:
        monkeypatch.setattr("io.open", open_outside_proc)
    # The default collate_fn would move the batch to shared memory on the worker's first thread.
    options = {"num_workers": 1, "timeout": 60, "multiprocessing_context": "fork"}
    loader = DataLoader(range(4), 4, collate_fn=torch.tensor, **options)
    mutex, libc = profiler_mutex(), ctypes.CDLL(None)
    torch.empty(0)
    libc.pthread_mutex_lock(mutex)
    try:
        batches = iter(loader)
    finally:
        libc.pthread_mutex_unlock(mutex)
    assert next(batches).tolist() == [0, 1, 2, 3]


RESOLVING = """
import ctypes, os, signal, threading
import spareline.data.workers

read_configuration = getattr(ctypes.CDLL(None), "__res_init")

def resolve():
    while True:
        read_configuration()

for _ in range(3):
    threading.Thread(target=resolve, daemon=True).start()
for _ in range(200):
    if not (child := os.fork()):
        signal.alarm(60)
        read_configuration()
        os._exit(0)
    assert os.waitpid(child, 0)[1] == 0
"""


def test_a_worker_that_is_forked_during_a_name_lookup_can_use_the_resolver():
    subprocess.run([sys.executable, "-c", RESOLVING], check=True)
