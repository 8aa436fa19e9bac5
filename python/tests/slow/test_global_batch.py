"""A global batch that does not shrink, from every source and through faults and bad samples."""

from contextlib import closing
from signal import SIGKILL

import pytest
from lightning.pytorch.callbacks import EMAWeightAveraging

import test_huggingface
import test_lightning
from cluster import Cluster, Lab
from twins import Twins, strike_and_compare

MODES = pytest.mark.parametrize("mode", ["constant", "balanced"])


@pytest.fixture
def cluster(lab: Lab):
    with closing(Cluster(lab.dir)) as cluster:
        yield cluster


@MODES
@pytest.mark.parametrize("script", ["function", "stream", "loader --fsdp", "stream --fsdp"])
def test_faults_do_not_change_the_weights(cluster: Cluster, mode: str, script: str):
    strike_and_compare(cluster, mode, script, "kill blackout")


@MODES
@pytest.mark.parametrize("flaw", ["bad", "fatal"])
def test_an_absent_groups_bad_batch_is_the_only_one_skipped(cluster: Cluster, mode: str, flaw: str):
    # Batch 150 of group 2 has that sample.
    twins = Twins(cluster, mode, f"function --bad={(sample := 3 * (6 * 6 + 144 * 8) + 16)}")
    (gate := cluster.out / "slowly").touch()
    twins.launch(f"--{flaw}={sample}")
    cluster.train(3, 1)
    with twins.paused(2):
        gate.unlink()
        cluster.until("a batch was skipped", cluster.skipped)
        cluster.train(2, 3)
    twins.stop_and_compare()
    assert list(cluster.skipped()) == [(2, 150)]


def kill_a_trainer(cluster: Cluster, mode: str, script: str, *more: str) -> None:
    (cluster.out / "died").touch()
    options = f"--groups 3 --coordinators 1 --set global_batch={mode}"
    cluster.launch(options, script, cluster.out, *more)
    cluster.train(3)
    cluster.send(SIGKILL, cluster.holder(0))
    cluster.train(2)
    cluster.train(3)
    (cluster.out / "finish").touch()
    cluster.finish()
    assert set(map(len, cluster.log())) == {3}


@MODES
def test_the_hugging_face_trainer_trains_as_without_faults(cluster: Cluster, mode: str):
    kill_a_trainer(cluster, mode, test_huggingface.script.__file__)
    test_huggingface.check_against(test_huggingface.follow(cluster, groups=3), cluster)


@MODES
def test_lightning_trains_as_without_faults(cluster: Cluster, mode: str):
    kill_a_trainer(cluster, mode, test_lightning.script.__file__)
    test_lightning.check(cluster, [EMAWeightAveraging(decay=0.9)], groups=3)


def test_lightning_with_a_sharded_model_can_be_balanced(cluster: Cluster):
    kill_a_trainer(cluster, "balanced --hosts-per-group 2", test_lightning.script.__file__, "yes")
    test_lightning.check(cluster, [], groups=3, ranks=2)


@pytest.mark.parametrize("script", ["function", "stream --fsdp"])
def test_a_fixed_divisor_is_refused_before_the_first_step(cluster: Cluster, script: str):
    Twins(cluster, "balanced", f"{script} --divide-by=6").launch()
    cluster.finish(1)
    assert "count divide_by from the list" in cluster.output()
    assert not cluster.commits()
