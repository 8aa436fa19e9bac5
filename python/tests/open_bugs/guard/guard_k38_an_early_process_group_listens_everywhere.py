"""K38. Promise: D170, a process without flags listens on loopback only. docs/SECURITY.md:18 excepts this case.

Trigger: the script makes a process group before `import spareline`, and its interpreter is `python -I`.
It takes root, for a network namespace.
Expected: loopback only, or a refusal. Got: the group's store listens on every interface.
Control: no -I.
"""

from guard_lab import *

in_own_network()


def case(lab):
    (lab.dir / "train.py").write_text(
        "import torch.distributed as dist\ndist.init_process_group('gloo')\n" + HEAD + PLAIN
    )
    (python := lab.dir / "interpreter").write_text(
        f'#!/bin/sh\nexec python {"" if CONTROL else "-I -B"} "$@"\n'
    )
    python.chmod(0o700)
    job = lab.start("run", "--dir=r", "--python", python, "train.py")
    is_refused = lambda: job.poll() is not None and "listen" in job.log.read_text()
    need(
        wait(lambda: is_refused() or lab.status("r/run.toml").get("step", 0) > 2),
        job.log.read_text()[-600:],
    )
    if exposed := [it for it, _ in listening() if not it.startswith("127.")]:
        return f"the run trains while it listens on {exposed}"


main(case)
