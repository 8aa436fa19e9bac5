"""What a process on the fake GPU holds, for the test that looks for leaks."""

import json
import os
from pathlib import Path


def note_what_is_held(out: Path) -> None:
    import fakegpu

    held = fakegpu.resources()._asdict()
    held["threads"], held["files"] = (len(os.listdir(f"/proc/self/{it}")) for it in ("task", "fd"))
    held["resident_pages"] = int(Path("/proc/self/statm").read_text().split()[1])
    with open(out / f"{os.environ['SPARELINE_NAME']}.held.jsonl", "a") as file:
        print(json.dumps(held), file=file)
