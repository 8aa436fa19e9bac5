"""After "Recovery from the store", `checkpoint export --config` writes the lost run's weights, and exits 0.

Promise: B20 (never a wrong answer); docs/CONFIGURATION.md (after `init` the file "steers only that run");
docs/CHECKPOINTS.md (when the run does not answer, the commands read its store).
Trigger: the runbook's commands as written, which keep the file and give the new name as `--run-name gpt-2`. The new
run trains and stops, and its coordinators end. The control writes the new name into the file.
Expected: the last step of gpt-2, which the same command gives while the coordinators run.
Got: the checkpoint of gpt from which gpt-2 began. `checkpoint verify` and `list` read the old run too.
Cause: `search_run` in crates/cli/src/commands/checkpoint/locator.rs chooses by the file's `name` and `run_id`, and never
reads FILE.id.
Variant `--same-name`: the new run keeps the name. The export is then refused, although FILE.id says which run is meant.
"""

from runbook_lab import *


def case(lab):
    cluster = Cluster(lab, "gpt", store="store")
    cluster.begin()
    cluster.start("h0", "h1")
    cluster.save("--durable")
    cluster.kill(*cluster.processes)
    shutil.rmtree(lab.dir / "gpt")

    name = "gpt" if "--same-name" in sys.argv else "gpt-2"
    if CONTROL:
        cluster.keys["name"] = name
        cluster.write()
    cluster.begin([f"--run-name={name}", "--from-store=store", "--from-run=gpt"])
    flags = ["--coordinators", ",".join(cluster.addresses.values()), "--parameters=3000"]
    for host in "h0", "h1":
        own = [f"--name={host}", f"--dir={host}", "--compute-ms=30"]
        lab.start("host", *flags, *own, env={"SPARELINE_RUN": name})
    cluster.train(60)
    cluster.ok("stop", "--wait")
    status = cluster.status()
    wanted = f"step {status['step']} of run {status['run_id']}"
    need(wanted in cluster.ok("checkpoint", "export", "live"), "the live export is wrong")
    cluster.end_coordinators()

    code, text = cluster.cli("checkpoint", "export", "model")
    if wanted not in text:
        return f"the run ended with {wanted}, but the export exits {code}: {' '.join(text.split())}"


main(case)
