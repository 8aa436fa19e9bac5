"""What the loop is told, and what it may do at a commit, on real processes."""

import re
from collections import defaultdict
from contextlib import closing
from pathlib import Path

import pytest
import torch

import mixture
from cluster import Cluster, lines
from reference import parts_of

SCRIPT = Path(mixture.__file__)


def test_an_evaluation_a_hang_and_a_stop_before_the_last_step(cluster: Cluster):
    cluster.launch("--groups 2", SCRIPT, cluster.out, "--steps", "1000000")
    cluster.train(groups=2)
    (evaluate := cluster.out / "evaluate").touch()
    cluster.until("one group had evaluated", lambda: not evaluate.exists())
    cluster.train(groups=2)
    assert not cluster.events("fenced")

    hang = cluster.out / f"{cluster.holder(0)}.hang"
    hang.touch()
    cluster.train(groups=1)
    hang.unlink()
    cluster.train(groups=2)
    cluster.stop()
    assert re.search(r"step \d+/1000000  loss \S+  .*steps?.* left", cluster.output())
    assert re.search(r"(?s)g0 is out \(h0: .*g0 is back", cluster.output())
    assert not list(cluster.out.glob("*.finished"))
    check(cluster, groups=2, ranks=1)


def test_a_sharded_run_and_changes_of_its_settings(cluster: Cluster, tmp_path_factory):
    script = SCRIPT, cluster.out, "--fsdp"
    cluster.launch("--groups 2 --hosts-per-group 2", *script, "--steps", "8")
    cluster.finish()
    assert len(list(cluster.out.glob("*.finished"))) == 1
    check(cluster, groups=2, ranks=2)

    for change, cause in [("--lr=0.001", ".lr` is 0.001"), ("--batch-size=3", "`batch_size` is 3")]:
        cluster.launch("", *script, "--steps", "12", change)
        assert cluster.launcher.wait() != 0
        assert cause in cluster.output()

    # A new run goes on with the schedule, unless it takes only the weights.
    for flag, steps, rate, expected in [
        ("", 9, 0.05, 0.05 * 0.99**9),
        ("", 9, 0.001, None),
        ("--weights-only", 1, 0.001, 0.001 * 0.99),
    ]:
        with closing(Cluster(tmp_path_factory.mktemp("next"))) as new:
            options = f"--groups 2 --from-store {cluster.dir / 'store'} {flag}"
            new.launch(options, SCRIPT, new.out, f"--steps={steps}", f"--lr={rate}")
            new.finish(int(expected is None))
            if expected is None:
                assert "add --weights-only" in new.output() and not new.commits()
            else:
                assert reports(new)[steps][0]["lr"] == pytest.approx(expected)


def reports(cluster: Cluster) -> dict[int, list[dict]]:
    """What `run.step` returned on all hosts, by step."""
    steps = defaultdict(list)
    for file in cluster.out.glob("*.commits.jsonl"):
        for line in lines(file):
            steps[line["step"]].append(line)
    return steps


def check(cluster: Cluster, groups: int, ranks: int) -> None:
    """Compares with one plain process that takes each step's samples as one batch."""
    model, reported = mixture.Mixture(), reports(cluster)
    optimizer = torch.optim.SGD(model.parameters(), 0.05, momentum=0.5)
    for step, listed in enumerate(parts_of(cluster.log(), groups, ranks), 1):
        batch_ids = [batch_id for group in listed for batch_id in group]
        indices = [i for each in batch_ids for i in each.indices(6, len(mixture.SAMPLES))]
        loss, tokens, load = model(mixture.SAMPLES[indices])
        (loss / tokens).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), mixture.CLIP_NORM)
        optimizer.step()
        optimizer.zero_grad()
        mixture.Decay(optimizer).step()
        model.balance(load)

        told = reported[step]
        assert len(told) == len(batch_ids)
        assert sum(line["own_tokens"] for line in told) == tokens
        assert sum(line["is_main"] for line in told) == 1
        for line in told:
            assert line["tokens"] == tokens
            assert line["loss"] == pytest.approx(loss.item() / tokens, rel=1e-4, abs=1e-6)
    assert model.bias.any()
    torch.testing.assert_close(cluster.export(), dict(model.state_dict()))
