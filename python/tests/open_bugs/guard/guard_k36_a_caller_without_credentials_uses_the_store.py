"""K36. Promise: `spareline run --help` says that --credentials lets "only the holders of these credentials talk to
the run". docs/SECURITY.md:13 excepts torch.distributed.

Trigger: PyTorch's ordinary TCPStore client, without credentials, at each port of a worker of such a run.
Expected: it is refused. Got: it writes a key of its own, and sees how many the run has.
Control: it tries the port of Spareline's own protocol.
"""

from guard_lab import *

CLIENT = """
import sys, datetime, torch.distributed as dist
store = dist.TCPStore("127.0.0.1", int(sys.argv[1]), timeout=datetime.timedelta(seconds=2))
store.set("hello", "there")
print(f"it reads back {store.get('hello')}, among {store.num_keys()} keys")
"""


def case(lab):
    lab.ok("credentials", "keys")
    lab.script(PLAIN)
    lab.start("run", "--dir=r", "--credentials=keys", "train.py")
    lab.until_step("r/run.toml", 3, "--credentials=keys")
    own = next(
        it["address"]
        for it in lab.status("r/run.toml", "--credentials=keys", "--hosts")["hosts"]
        if it["name"] == "h0"
    )
    ports = [
        it
        for it, process in listening()
        if f"pid={lab.pid_of('r', 'h0')}," in process and (it == own) == CONTROL
    ]
    for address in need(ports, "the worker has no such port"):
        status, text = lab.cli("-c", CLIENT, address.split(":")[1], program="python", seconds=15)
        if status == 0:
            return f"{address} serves a caller without credentials: {text.splitlines()[-1]}"


main(case)
