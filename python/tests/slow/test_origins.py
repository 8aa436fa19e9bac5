"""A run that begins from another's store begins from what was asked for, or is refused."""

import json
import time
from contextlib import closing

from cluster import Lab, wait

from .shapes import SCRIPTS, TINY, saving, stopped


def distance(a: dict, b: dict) -> float:
    """The largest difference between two models' weights, whatever their submodule is called."""
    a, b = ({name.split(".", 1)[1]: tensor for name, tensor in each.items()} for each in (a, b))
    return max(float(abs(a[name] - b[name]).max()) for name in a)


def weights(lab: Lab, folder: str, *flags: str) -> dict:
    return lab.export("--store", lab.dir / folder / "store", *flags).tensors


def test_a_model_with_other_names_does_not_train_from_random_weights(lab: Lab):
    lab.run("a", TINY, "--steps=60").must()
    script = ["--from-store", lab.dir / "a/store", "--weights-only", TINY, "--steps=1", "--lr=0"]
    lab.run("control", *script, "--attribute=net").must()
    assert distance(weights(lab, "a"), weights(lab, "control")) == 0
    if lab.run("b", *script, "--attribute=backbone").status == 0:
        assert distance(weights(lab, "a"), weights(lab, "b")) == 0


def test_each_rank_gets_its_own_state(lab: Lab):
    def averages(run: str, step: str, moment: str) -> list:
        files = [lab.dir / f"{run}.{rank}.json" for rank in (0, 1)]
        return [json.loads(file.read_text())[step][moment] for file in files]

    script = ["--groups=1", "--hosts-per-group=2", SCRIPTS / "shard_averages.py"]
    lab.run("a", *script, "--steps=10", "--out", lab.dir / "a").must()
    origin = ["--from-store", lab.dir / "a/store"]
    lab.run("b", *origin, *script, "--steps=11", "--out", lab.dir / "b").must()
    saved = averages("a", "10", "after")
    assert saved[0] != saved[1]
    assert averages("b", "11", "before") == saved


def test_the_origin_is_not_ignored_in_a_folder_that_a_failed_attempt_has_made(lab: Lab):
    lab.run("a", "--checkpoint-every=30", TINY, "--steps=60").must()
    wanted = weights(lab, "a", "--step=30")
    origin = ["--from-store", lab.dir / "a/store", "--weights-only"]
    assert lab.run("b", *origin, TINY, "--no-such-flag").status != 0
    if lab.run("b", *origin, "--from-step=30", TINY, "--steps=1", "--lr=0").status == 0:
        assert distance(wanted, weights(lab, "b")) == 0


def test_a_coordinator_does_not_keep_the_step_of_its_first_start(lab: Lab):
    old, new = stopped(saving(lab, "old"), 20), saving(lab, "new")
    step = lab.steps_in(old.store)[-2]
    new.start("c0", flags=["--from-store", old.store])
    assert wait(new.status, 20)
    new.terminate("c0")
    new.start("c0", flags=["--from-store", old.store, "--from-step", step])
    time.sleep(2)
    if new.is_running("c0"):
        new.must("init")
        new.start(*new.hosts)
        new.reach_checkpoint(1)
        assert lab.checkpoints("--store", new.store)[0]["origin"]["step"] == step


def test_one_coordinator_without_the_origin_does_not_begin_from_random_weights(lab: Lab):
    old = stopped(saving(lab, "old"), 20)
    for attempt in range(12):  # It matters who leads.
        with closing(saving(lab, f"new{attempt}", coordinators=3)) as new:
            new.start("c0", "c1", flags=["--from-store", old.store])
            new.start("c2")
            if new.cli("init", "--timeout-s=15").status != 0:
                return
            new.start(*new.hosts)
            new.reach_checkpoint(1)
            assert lab.checkpoints("--store", new.store)[0]["origin"] is not None


def test_another_optimizer_trains_from_the_weights(lab: Lab):
    lab.run("a", TINY, "--steps=10", "--optimizer=sgd").must()
    origin = ["--from-store", lab.dir / "a/store", "--weights-only"]
    lab.run("b", *origin, TINY, "--steps=10", "--optimizer=adamw").must()
