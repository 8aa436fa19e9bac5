"""A restore applies stored sums, so it needs neither deterministic kernels nor the same code."""

import shutil
from pathlib import Path

import pytest

from cluster import Cluster, lines
from cluster.run import SCRIPT

OPTIONS = "--groups 2 --stored-sums sync"


def digests(cluster: Cluster) -> dict[tuple[int, int], set[str]]:
    """Every state that any host has ever had, by step and rank."""
    found: dict[tuple[int, int], set[str]] = {}
    for event in cluster.events("applied"):
        found.setdefault((event["step"], event["rank"]), set()).add(event["digest"])
    return found


def batches_computed(cluster: Cluster) -> list[int]:
    return [batch for path in cluster.out.glob("*.seen.jsonl") for _, batch, *_ in lines(path)]


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_noisy_model_resumes_with_its_weights_even_after_an_edit(cluster: Cluster, ranks: int):
    options = f"{OPTIONS} --min-groups 2 --hosts-per-group {ranks} --checkpoint-every 20"
    script = "--noisy --fsdp" if ranks > 1 else "--noisy"
    cluster.start(options, script)
    cluster.until("there was a checkpoint", lambda: cluster.events("checkpoint"))
    cluster.train(groups=2, steps=3)
    cluster.black_out()
    last = max(cluster.commits())
    for path in cluster.out.glob("*.seen.jsonl"):
        path.unlink()

    cluster.start(options, f"{script} --edited")
    cluster.train(groups=2)
    cluster.stop()
    assert cluster.events("restore")
    assert all(len(found) == 1 for found in digests(cluster).values())
    assert all((last, rank) in digests(cluster) for rank in range(ranks))
    assert min(batches_computed(cluster)) >= last, "the loop has run for a replayed step"


def test_one_copy_is_enough_and_a_step_without_any_is_redone(cluster: Cluster):
    options = f"{OPTIONS} --checkpoint-every 0 --set timeouts.sum_holder_s=5"
    cluster.start(options, "--noisy")
    cluster.train(groups=2, steps=8)
    cluster.black_out()
    shutil.rmtree(cluster.dir / "nodes/h0/sums")
    cluster.start(options, "--noisy")
    cluster.train(groups=2)
    cluster.black_out()
    assert all(len(found) == 1 for found in digests(cluster).values())

    (damaged,) = cluster.dir.glob("nodes/h1/sums/*/step-3.*")
    sound = damaged.read_bytes()
    damaged.write_bytes(sound[:-120] + bytes(range(100)) + sound[-20:])
    cluster.start(options, "--noisy")
    cluster.train(groups=2)
    assert {it["rolled_back_to"] for it in cluster.events("plan")} == {2}
    assert all(len(found) == 1 for found in digests(cluster).values())


def test_a_replay_gathers_its_sums_and_does_without_that_after_any_fault(cluster: Cluster):
    options = "--groups 3 --min-groups 2 --stored-sums sync --checkpoint-every 0"
    script = Path(__file__).with_name("gather_script.py"), SCRIPT, cluster.out, "--noisy"
    cluster.launch(options, *script)
    cluster.train(groups=3, steps=20)
    cluster.black_out()
    for step, fault in (5, "flip"), (9, "kill"), (15, "dead path"), ("last", "dead path"):
        (cluster.out / f"{step}.fault").write_text(fault)
    cluster.launch(options, *script)
    cluster.train(groups=3)
    cluster.stop()
    gathers = lines(cluster.out / "gathers.jsonl")
    gathered = {(generation, step) for generation, step, _, is_whole in gathers if is_whole}
    struck = {(generation, step) for generation, step, is_struck, _ in gathers if is_struck}
    assert {it[1] for it in gathered} >= {4, 6, 8, 14} and {it[1] for it in struck} >= {5, 15}
    assert gathered.isdisjoint(struck)
    assert not list(cluster.out.glob("*.fault")) and not cluster.events("plan")
    assert len(cluster.events("fenced", "c0")) == 1
    assert all(len(found) == 1 for found in digests(cluster).values())


def test_a_replay_gathers_by_stages_unless_a_worker_has_no_network_for_that(cluster: Cluster):
    """Gloo connects these four only to their partners, and only when they are told to."""
    options = "--groups 4 --min-groups 4 --coordinators 1 --checkpoint-every 0"
    options += " --set global_batch=constant --set groups_per_zone=2"
    script = Path(__file__).with_name("gather_script.py"), SCRIPT, cluster.out, "--noisy"
    cluster.launch(options, *script)
    cluster.train(groups=4, steps=4)
    for is_agreed in (True, False):
        cluster.black_out()
        if not is_agreed:
            (cluster.out / "abstains").touch()
        cluster.launch(options, *script)
        cluster.train(groups=4)
        assert {bool(it[-1]) for it in lines(cluster.out / "gathers.jsonl")} == {is_agreed}
        (cluster.out / "gathers.jsonl").unlink()
    assert not (cluster.out / "aborted").exists() and not cluster.events("fenced", "c0")
    assert all(len(found) == 1 for found in digests(cluster).values())


SWAPPING = """
import pathlib, sys, time
import torch, spareline

out, device = pathlib.Path(sys.argv[1]), sys.argv[2]
model = torch.nn.Linear(2, 1, bias=False, device=device)
torch.nn.init.zeros_(model.weight)
signs = torch.tensor([-1.0, 1.0] if (out / "swapped").exists() else [1.0, -1.0], device=device)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.1))
for _ in run.batches(lambda batch_id: batch_id.batch, steps=2):
    model(signs).sum().backward()
    if run.step() and (out / "waits").exists():
        with run.evaluating():
            time.sleep(600)
"""


def test_a_last_step_with_the_same_norm_and_sum_but_other_bits_is_redone(cluster: Cluster):
    options = "--groups 1 --coordinators 1 --checkpoint-every 0 --stored-sums off"
    (cluster.out / "swapping.py").write_text(SWAPPING)
    script = cluster.out / "swapping.py", cluster.out, "cpu"
    (cluster.out / "waits").touch()
    cluster.launch(options, *script)
    cluster.until("a step had committed", cluster.commits)
    cluster.black_out()

    (cluster.out / "waits").rename(cluster.out / "swapped")
    cluster.launch(options, *script)
    cluster.finish()
    assert cluster.log() == [[0], [], [0], [0]]
    assert all(len(found) == 1 for found in digests(cluster).values())
