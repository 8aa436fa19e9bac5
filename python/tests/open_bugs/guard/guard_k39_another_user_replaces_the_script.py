"""K39. Promise: D178 leaves out the script and its folder (docs/SECURITY.md:60-61).

Trigger: the script lies in a folder of mode 0777. The user `nobody` puts an equal copy of their own in its place.
It takes root.
Expected: a refusal, as for a `run.toml` of that user. Got: the run executes that user's file as its owner.
Control: the folder has mode 0755.
"""

from guard_lab import *


def case(lab):
    (volume := lab.dir / "volume").mkdir()
    volume.chmod(0o755 if CONTROL else 0o777)
    lab.script(
        "note(owner=os.stat(__file__).st_uid, user=os.geteuid())\n" + PLAIN.replace("100000", "3"),
        "volume/train.py",
    )
    (volume / "train.py").chmod(0o644)
    lab.as_stranger("sh", "-c", 'cd "$0" && cp train.py copy && mv -f copy train.py', volume)
    status, text = lab.cli("run", "--dir=r", "volume/train.py")
    need(status in (0, 2), text[-600:])
    if any(it["owner"] != it["user"] for it in lab.notes()):
        return f"the workers have run a file of uid 65534, and the job exits {status}"


main(case)
