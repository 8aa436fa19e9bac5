"""A stop with a short `final_save_s` saves nothing if the disk of its second copy has just hung.

Promise: CHECKPOINTS.md, "If a disk is full or hangs, other workers take its part". Two other disks
and the store work.
Cause: a disk counts as hung only by its own shard, or after ten seconds without a sum. Until then
`check_lateness` in checkpointing/save.rs cannot tell its copy from one over a slow link.
The control has no hang.
"""

import json
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import COMMON, CONTROL, TOP, spareline, verdict

SHIM = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
/* Whether this host is the first to have asked for that part. */
static int takes(char *part, char *host) {
  char path[1024], owner[8] = "";
  sprintf(path, "%s/%s", getenv("HANG"), part);
  symlink(host, path);
  return readlink(path, owner, 7) > 0 && !strcmp(owner, host);
}
int fsync(int fd) {
  char link[64], path[1024] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  readlink(link, path, sizeof path - 1);
  for (char host[] = "/h0/"; host[2] < '3'; host[2]++)
    while (strstr(path, host) && !takes("writer", host) && takes("copier", host)) usleep(50000);
  return syscall(SYS_fsync, fd);
}
int fdatasync(int fd) { return fsync(fd); }
"""
SCRIPT = (
    COMMON
    + """
import spareline
torch.manual_seed(0)
model = torch.nn.Linear(8, 8)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01),
                    on_step=lambda commit: say("step", step=commit.step))
def step(batch):
    time.sleep(0.1)
    model(batch).square().mean().backward()
    run.step()
run.train(step, lambda _: torch.randn(4, 8), steps=100_000)
"""
)


def command(*words: object) -> subprocess.CompletedProcess[str]:
    line = ["spareline", *map(str, words), "--config", "run/run.toml"]
    return subprocess.run(line, cwd=job.dir, capture_output=True, text=True)


(TOP / "shim.c").write_text(SHIM)
subprocess.run(["cc", "-w", "-shared", "-fPIC", "-o", "shim.so", "shim.c"], cwd=TOP, check=True)
env = {"LD_PRELOAD": str(TOP / "shim.so"), "HANG": str(TOP / "hang")}
flags = "--min-groups", "3", "--checkpoint-every", "0", "--set", "timeouts.final_save_s=20"
job = spareline("run", SCRIPT, *flags, groups=3, env=env)
job.at_step(2)
if command("hold", "--wait").returncode:
    sys.exit(2)
last = json.loads(command("status", "--json").stdout)["step"]
if not CONTROL:
    (TOP / "hang").mkdir()
stopped = command("stop", "--wait")
is_saved = any(job.dir.glob(f"run/store/*/step-{last:012}/manifest.json"))
verdict([] if is_saved else [f"the store lacks step {last}: {stopped.stderr}"])
