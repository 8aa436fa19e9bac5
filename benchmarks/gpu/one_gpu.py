"""Runs a script so that NCCL accepts several ranks on one GPU: one_gpu.py SCRIPT [ARGUMENTS].

NCCL refuses two ranks with the same host id and bus id. With a host id of its own, each process
passes for another machine, and NCCL uses its socket transport. SIGUSR1 prints every thread's stack.
"""

import faulthandler
import os
import runpy
import signal
import sys

os.environ["NCCL_HOSTID"] = f"process-{os.getpid()}"
os.environ.update(NCCL_SOCKET_IFNAME="lo", NCCL_IB_DISABLE="1", NCCL_DEBUG="WARN", LOCAL_RANK="0")
faulthandler.enable()
faulthandler.register(signal.SIGUSR1)
del sys.argv[0]
sys.path[0] = os.path.dirname(os.path.abspath(sys.argv[0]))
runpy.run_path(sys.argv[0], run_name="__main__")
