"""K37. Promise: D180 holds only under a launcher (docs/SECURITY.md:63).

Trigger: the user `nobody` has made `torchinductor_$USER` in a public temporary folder. The workers have no launcher.
It takes root. Nothing is put into the folder.
Expected: the workers refuse, or use another folder. Got: they train, and PyTorch's cache of code is that user's.
Control: `spareline launch` starts them.
"""

import getpass

from guard_lab import *


def case(lab):
    (public := lab.dir / "tmp").mkdir()
    public.chmod(0o1777)
    need(
        lab.as_stranger("mkdir", "-m777", public / f"torchinductor_{getpass.getuser()}")[0] == 0,
        "no second user",
    )
    lab.env = {k: v for k, v in lab.env.items() if k != "TORCHINDUCTOR_CACHE_DIR"} | {
        "TMPDIR": str(public)
    }
    look = "from torch._inductor.runtime.cache_dir_utils import cache_dir\nnote(owner=os.stat(cache_dir()).st_uid)\n"
    lab.script(PLAIN.replace("\ndef step", look + "\ndef step"))
    cluster = Cluster(lab, coordinators=1)
    del cluster.keys["parameters"]
    cluster.write()
    cluster.begin()
    env = {
        "SPARELINE_COORDINATORS": cluster.addresses["c0"],
        "SPARELINE_DIR": "hosts",
        "SPARELINE_GROUPS": 2,
        "SPARELINE_MACHINE_HOSTS": 2,
    }
    if CONTROL:
        workers = [lab.start("launch", "--hosts=2", "train.py", env=env)]
    else:
        workers = [
            lab.start("train.py", program="python", env=env | {"SPARELINE_NAME": name})
            for name in ("h0", "h1")
        ]
    is_refused = lambda: (
        workers[0].poll() is not None and "torchinductor" in workers[0].log.read_text()
    )
    need(
        wait(lambda: is_refused() or cluster.status().get("step", 0) > 2),
        workers[0].log.read_text()[-600:],
    )
    if not is_refused() and any(it["owner"] != os.geteuid() for it in lab.notes()):
        return "the workers train, and the folder from which torch.compile loads code belongs to uid 65534"


main(case)
