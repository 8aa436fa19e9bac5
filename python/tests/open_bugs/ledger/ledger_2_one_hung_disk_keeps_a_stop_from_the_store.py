"""If one worker's disk hangs, a stop saves nothing, although the store and the other disks work.

Promise: GUARANTEES.md 2: "If no worker can take the second copy of the last save before a stop or after SIGTERM, or
         none has taken any for `final_save_s`, the store is the second node." CHECKPOINTS.md: "If a disk is full or
         hangs, other workers take its part."
Trigger: two groups and a store. Every fsync on h1's disk hangs. Then `spareline stop --wait`.
Got: exit 1, "step N did not reach the store". While training, each checkpoint takes twice as long as the last, and from
     `boot_wait_s` on training stands still for it, with default timeouts for up to 49 minutes.
Cause: a save turns to the store only between two tries of a copy, and each try that times out doubles the next.
       And a writer that holds up over half of a save is not avoided in the next.

--control has no hang. --three has three groups. --writer stops one step later, so that another worker writes.
--defaults leaves the timeouts alone, and takes three minutes.
"""

from ledger_lab import *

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
SCRIPT = """
    import time, torch, spareline

    torch.manual_seed(0)
    model = torch.nn.Linear(8, 8)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))

    def step(batch):
        time.sleep(0.1)
        (loss := (model(batch) - 3).square().mean()).backward()
        run.step(loss)

    run.train(step, lambda _: torch.randn(4, 8), steps=100_000)
"""


def case(lab):
    lab.write("train.py", SCRIPT)
    lab.write("shim.c", SHIM)
    lab.ok("cc", "-w", "-shared", "-fPIC", "-o", "shim.so", "shim.c")
    lab.env |= {"LD_PRELOAD": str(lab.dir / "shim.so"), "HANG": str(lab.dir / "hang")}
    groups = 3 if "--three" in sys.argv else 2
    flags = [] if "--defaults" in sys.argv else ["--set", "timeouts.final_save_s=20"]
    flags += ["--groups", groups, "--min-groups", groups, "--checkpoint-every", 0]
    run = lab.start("spareline", "run", *flags, "--dir", "r", "train.py")
    lab.until_step(5, run)
    if not CONTROL:
        lab.write("hang", "")
    # The writer of a small model goes by the step.
    last = (lab.status()["step"] // 6 + 5) * 6 + int("--writer" in sys.argv)
    lab.steer("hold", "--after", last, "--wait")
    status, text = lab.call("spareline", "stop", "--wait", "--config", "r/run.toml", seconds=200)
    if not list(lab.dir.glob(f"r/store/*/step-{last:012}/manifest.json")):
        return f"the stop exited {status}, and the store lacks step {last}: {text}"
    need(status == 0, text)


main(case)
