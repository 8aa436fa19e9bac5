"""With one disk that hangs, a pre-emption saves nothing, although an operator's stop saves at once.

Promise: DEPLOYMENT.md, "The run then saves its last step to the store and stops", and
CHECKPOINTS.md, "If a disk is full or hangs, other workers take its part". Two other disks and the
store work, and the leader has long known of the hang.
Cause: `choose_writers` in checkpointing/save.rs passes over hosts that are quarantined or leaving.
After a SIGTERM all are leaving, so it falls back to every host, and each retry to the same ones.
The control gives `stop --preempt` in place of the SIGTERM. `--no-hang` leaves out the hang, and
`--long` waits until the job has ended by itself.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "epochs"))
from epochs_lab import Lab, main

SHIM = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
  char link[64], path[1024] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  readlink(link, path, sizeof path - 1);
  while (strstr(path, "/h1/") && !access(getenv("HANG"), F_OK)) usleep(50000);
  return syscall(SYS_fsync, fd);
}
int fdatasync(int fd) { return fsync(fd); }
"""
SOURCE = """
torch.manual_seed(0)
model = torch.nn.Sequential(*(torch.nn.Linear(256, 256) for _ in range(3)))
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
run = spareline.Run(model, optimizer, on_step=lambda commit: record("steps", step=commit.step))

def train_step(batch):
    time.sleep(0 if run.is_warmup_pass else 1.5)
    model(batch).square().mean().backward()
    run.step()

run.train(train_step, lambda _: torch.randn(4, 256), steps=100_000)
"""
GRACE_S = 300 if "--long" in sys.argv else 20


def case(lab: Lab, control: bool) -> str | None:
    shim, hang = lab.out / "shim.so", lab.out / "hang"
    compiler = ["cc", "-w", "-shared", "-fPIC", "-o", shim, "-xc", "-"]
    subprocess.run(compiler, input=SHIM, text=True, check=True)
    lab.env |= {"LD_PRELOAD": str(shim), "HANG": str(hang)}
    job = lab.start("--groups 3 --min-groups 3")
    lab.reach(2)
    if "--no-hang" not in sys.argv:
        hang.touch()
    lab.reach(11)
    if control:
        lab.must("stop", "--preempt")
    else:
        for pid in [*lab.pids().values(), job.pid]:
            os.kill(pid, signal.SIGTERM)
    began = time.monotonic()
    time.sleep(3)
    while not any(lab.dir.glob(f"store/*/step-{max(lab.steps()):012}/manifest.json")):
        if (waited := time.monotonic() - began) > GRACE_S or job.poll() is not None:
            return f"the store lacks the last step after {waited:.0f} s: {lab.output()[-600:]}"
        time.sleep(0.2)
    print(f"saved after {time.monotonic() - began:.0f} s")
    return None


main(SOURCE, case)
