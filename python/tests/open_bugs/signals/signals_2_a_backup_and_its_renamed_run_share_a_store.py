"""A renamed run shares its store with its own backup, if that is from before `begun_ns` was noted.

Promise: a copy whose store is elsewhere is refused (docs/CHECKPOINTS.md).
Cause: each copy of an older folder notes its own time, so they pass for different runs.
The control's backup has that time already.
"""

import json
import shutil
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "operator"))
from operator_lab import CONTROL, Cluster, main, wait


def case(lab):
    cluster = Cluster(lab, coordinators=1, store="store")
    folder = cluster.folder("c0")

    def serve():
        cluster.start("c0")
        wait(lambda: cluster.status().get("current"))
        cluster.kill("c0")

    cluster.begin()
    cluster.kill("c0")
    if not CONTROL:
        place = json.loads((folder / "place.json").read_text())
        del place["begun_ns"]
        (folder / "place.json").write_text(json.dumps(place))
    shutil.copytree(folder, lab.dir / "backup")
    serve()
    folder.rename(lab.dir / "aside")
    shutil.copytree(lab.dir / "backup", folder)
    serve()
    _, text = cluster.cli("coordinator", "--name=c0", "--dir=aside", seconds=8)
    return "is a copy of" not in text and f"both serve with one store: {text[-200:]!r}"


main(case)
