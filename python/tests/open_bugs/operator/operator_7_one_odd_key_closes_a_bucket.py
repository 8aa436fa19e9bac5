"""One foreign object with a double slash in its key makes a bucket's sound checkpoints unreadable.

Promises: the store survives the loss of every worker and disk, and `list`, `verify`, `export` and
`--from-store` read it alone (CHECKPOINTS.md). A folder store passes over odd names.

Somebody writes f"{store}/notes.txt" with a `store` that ends in a slash. Even a run's id does not help.

--in-run     the key is in the run's own prefix, and then no checkpoint reaches the store any more
--control    the same object with one slash
"""

import sys

from operator_lab import CONTROL, Bucket, Cluster, main


def case(lab):
    bucket = Bucket(lab)
    run = Cluster(lab, coordinators=1, store="s3://lab/runs/", **{"timeouts.final_save_s": 10})
    run.begin()
    run.start("h0", "h1")
    run.save("--durable")
    run_id = run.status()["run_id"]
    prefix = f"runs/{run_id}/" if "--in-run" in sys.argv else "runs/"
    bucket.s3.put_object(
        Bucket="lab", Key=prefix + ("notes.txt" if CONTROL else "/notes.txt"), Body=b"notes"
    )
    run.train()
    results = {
        "stop": run.cli("stop", "--wait"),
        "export": lab.cli(
            "checkpoint", "export", "out", "--store", run.keys["store"], "--run", run_id
        ),
    }
    return {name: result for name, result in results.items() if result[0] != 0}


main(case)
