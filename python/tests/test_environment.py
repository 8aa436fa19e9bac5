"""Spareline sets variables while PyTorch's threads read others."""

import subprocess
import sys

SCRIPT = """
import ctypes, itertools, os
from spareline.process.environment import set_variables
from spareline.parallel.backends import Backends

def entries(array):
    return list(itertools.takewhile(bool, (array[at] for at in itertools.count())))

libc = ctypes.CDLL(None)
libc.getenv.restype = ctypes.c_char_p
shared = ctypes.c_void_p.in_dll(libc, "environ")
for nth in range(50):
    os.environ[f"SCRIPTS_{nth}"] = "1"
    being_read = ctypes.cast(shared.value, ctypes.POINTER(ctypes.c_void_p))
    before = entries(being_read)
    Backends.named("nccl")
    set_variables(**{f"OURS_{nth}": "2"})
    assert entries(being_read) == before
    for name in f"OURS_{nth}", f"SCRIPTS_{nth}", "TORCH_NCCL_DUMP_ON_TIMEOUT":
        assert libc.getenv(name.encode()) == os.environ[name].encode()
"""


def test_a_new_variable_leaves_the_array_alone_that_another_thread_may_be_reading():
    subprocess.run([sys.executable, "-c", SCRIPT], check=True)
