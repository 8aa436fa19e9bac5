"""What was confirmed as saved is there, and comes back as it was."""

import shutil
import time
from collections import Counter

import pytest

from cluster import Lab, lines
from cluster.disk import faulty_disk

from .one_weight import BOTH, finish, start
from .shapes import STATEFUL, hold_and_save, saved, saving


@pytest.mark.parametrize("domain", [None, "leaf0"], ids=["two-domains", "one-domain"])
def test_pinned_checkpoints_outlast_one_machines_disk(lab: Lab, domain: str | None):
    def unreadable() -> list[int]:
        return [step for step in pinned if lab.export(*nodes.access, "--step", step).status != 0]

    shape = {"hosts_per_group": 4, "parameters": 800_000, "pin_checkpoint_every_steps": 10}
    nodes = saving(lab, has_store=False, **shape)
    for host in nodes.hosts:
        machine = f"m{host[1]}"
        nodes.flags[host] = ["--domain", domain or machine, "--machine", machine]
        nodes.flags[host].append("--machine-hosts=4")
    pinned = [it["step"] for it in saved(nodes, 60).checkpoints() if it["pinned"]]
    assert len(pinned) > 3 and not unreadable(), "control"
    lost = nodes.hosts[:4]
    nodes.kill(*lost)
    nodes.wipe(*lost)
    nodes.start(*lost)
    nodes.reach_checkpoint(nodes.step() + 20)
    assert not unreadable()


def test_no_save_is_confirmed_while_an_emptied_store_stays_empty(lab: Lab):
    nodes = saved(saving(lab, timeouts={"final_save_s": 10}), 20)
    step = hold_and_save(nodes)
    shutil.rmtree(nodes.store)
    nodes.store.mkdir()
    forget = ["checkpoint", "forget-store", "--yes"]
    save = ["checkpoint", "save", "--durable", "--timeout-s=10"]
    statuses = [nodes.cli(*it).status for it in (forget, save, forget, save, ["stop", "--wait"])]
    assert step in lab.steps_in(nodes.store) or 0 not in statuses[3:]


def test_a_late_manifest_does_not_list_a_deleted_checkpoint_again(lab: Lab):
    nodes = saving(lab, checkpoint_every_steps=20, timeouts={"shard_transfer_s": 1})
    nodes.begin()
    run = next(nodes.store.iterdir())
    env, flag = faulty_disk(lab, "hung", run / f"step-{20:012}/manifest.json#")
    flag.touch()
    nodes.start(nodes.hosts[0], env=env)  # The first host to join writes the manifests.
    nodes.reach(1, 30)
    nodes.start(*nodes.hosts[1:])
    nodes.reach_checkpoint(100)
    hold_and_save(nodes)
    assert 20 not in lab.steps_in(nodes.store)
    flag.unlink()
    time.sleep(2)
    nodes.must("stop", "--wait")
    lab.cli("checkpoint", "verify", "--store", nodes.store).must()


def test_a_stop_is_not_confirmed_while_a_pinned_checkpoint_is_only_on_the_disks(lab: Lab):
    shape = {"parameters": 400_000, "checkpoint_every_steps": 5, "step_ms": 50, "store_mbit": 4}
    nodes = saved(saving(lab, **shape), 5)
    time.sleep(3)  # An upload takes 10 s, so the store skips the checkpoints of this time.
    hold_and_save(nodes)
    step = [it["step"] for it in nodes.checkpoints() if it["tiers"] == ["disks"]][-1]
    nodes.must("checkpoint", "pin", step)
    stop = nodes.cli("stop", "--wait")
    time.sleep(10)
    assert stop.status != 0 or step in lab.steps_in(nodes.store)


def test_a_confirmed_checkpoint_with_51_mb_of_bytes_in_its_state_can_be_read(lab: Lab):
    if lab.run("a", "--checkpoint-every=0", STATEFUL, "large", "--steps=4").status == 0:
        assert lab.export("--store", lab.dir / "a/store").status == 0
        lab.run("a", STATEFUL, "large", "--steps=5", seconds=80).must()


@pytest.mark.parametrize(("control", "kind"), [("contiguous", "rotated"), ("float", "numpy")])
def test_strides_and_numpy_scalars_do_not_halt_a_restore(lab: Lab, control: str, kind: str):
    lab.run(control, "--checkpoint-every=10", STATEFUL, control, "--die-at=28").must()
    ran = lab.run(kind, "--checkpoint-every=10", STATEFUL, kind, "--die-at=28")
    assert ran.status == 0 or "step 27/" not in ran.text, ran.text
    # A state that comes back otherwise would now be rolled back, where it used to halt the run.
    steps = lab.dir / kind / "steps.jsonl"
    assert ran.status != 0 or "rolled_back_to" not in steps.read_text()


def test_a_committed_step_gets_no_other_weights_when_its_sum_is_lost(lab: Lab):
    """The last step's sum is lost in a blackout, and the kernels are not deterministic."""
    body = """
        spareline.skip_checks("hidden-state", "same-on-all-hosts", "same-data")

        def note(commit):
            with open(f"{folder}/applied", "a") as file:
                print(commit.step, model.weight.item(), file=file)

        run = spareline.Run(model, optimizer, on_step=note)
        for batch in run.batches(ones, steps=12):
            noise = int.from_bytes(os.urandom(2)) / 2**26
            (model(batch).sum() * (1 + noise)).backward()
            commit = run.step()
            if commit and commit.step == 10 and not os.path.exists(f"{folder}/restarted"):
                with run.evaluating():
                    time.sleep(600)
    """
    options = f"{BOTH} --set timeouts.sum_holder_s=5"
    cluster = start(lab, options, body)
    applied = cluster.out / "applied"
    cluster.until("step 10", lambda: applied.exists() and "\n10 " in applied.read_text())
    time.sleep(1)
    cluster.black_out()
    sums = list(cluster.dir.glob("nodes/*/sums/*/step-10.*"))
    assert sums
    for file in sums:
        file.unlink()
    (cluster.out / "restarted").touch()
    cluster = start(lab, options, body)
    assert finish(cluster)[0] == 0, cluster.output()
    events = cluster.events("applied", "h*")
    assert any(it["step"] == 10 for it in events)
    assert len({(it["step"], it["digest"]) for it in events}) == len({it["step"] for it in events})
    # The script counts the steps that are trained again as before. The log says which those are.
    log = lines(cluster.dir / "steps.jsonl")
    assert [it["rolled_back_to"] for it in log if "rolled_back_to" in it] == [9]
    seen = Counter(line.split()[0] for line in set(applied.read_text().splitlines()))
    assert seen.pop("10") <= 2
    assert seen == {str(step): 1 for step in [*range(1, 10), 11, 12]}
