"""A run that begins with the script's own checkpoint trains what the plain run would have."""

from pathlib import Path

import pytest
import torch

import spareline
import start_step_script as script
from cluster import PATIENCE_S, Cluster

START = 20


def launch(cluster: Cluster, source: str, steps: int, flags="", start=START, half_life=9) -> None:
    torch.save(script.plain(START), saved := cluster.out / "saved.pt")
    options = f"--groups {script.GROUPS} --min-groups {script.GROUPS} --spares 0 {flags}"
    numbers = map(str, [start, steps, half_life])
    cluster.launch(options, Path(script.__file__), saved, source, *numbers)


def assert_ends_as_plain(cluster: Cluster, steps: int, half_life_after=None) -> None:
    cluster.finish()
    exported = cluster.export()
    (cluster.out / "export.safetensors").unlink()
    for name, expected in script.plain(steps, half_life_after)["model"].items():
        torch.testing.assert_close(exported[name], expected)


@pytest.mark.parametrize("source", ["loader", "function", "stream"])
def test_it_goes_on_with_the_next_step_and_batch_and_so_does_a_run_from_its_store(cluster, source):
    launch(cluster, source, 30)
    assert_ends_as_plain(cluster, 30)
    assert len(cluster.log()) == 30 - START
    store, cluster.dir = cluster.dir / "store", cluster.out / "next"
    launch(cluster, source, 35, f"--from-store {store}")
    assert_ends_as_plain(cluster, 35)


def test_the_place_in_the_data_may_be_another_batch_than_the_steps(cluster: Cluster):
    launch(cluster, "ramped", 25)
    assert_ends_as_plain(cluster, 25)


def test_a_stream_goes_on_from_loaded_states_which_its_run_then_keeps(cluster: Cluster):
    launch(cluster, "loaded", 22)  # That is too soon for a resume point.
    assert_ends_as_plain(cluster, 22)
    store, cluster.dir = cluster.dir / "store", cluster.out / "next"
    launch(cluster, "unloaded", 95, f"--from-store {store}")
    cluster.until("a step had committed", cluster.commits)
    cluster.black_out()
    launch(cluster, "unloaded", 95, f"--from-store {store}")
    assert_ends_as_plain(cluster, 95)


def test_a_new_schedule_does_not_count_the_loaded_steps_twice(cluster: Cluster):
    launch(cluster, "loader", 25)
    cluster.finish()
    launch(cluster, "loader", 30, "--new-settings", half_life=30)
    assert_ends_as_plain(cluster, 30, {25: 30})
    store, cluster.dir = cluster.dir / "store", cluster.out / "next"
    launch(cluster, "loader", 33, f"--from-store {store}", half_life=30)
    cluster.finish()
    launch(cluster, "loader", 36, f"--from-store {store} --new-settings", half_life=4)
    assert_ends_as_plain(cluster, 36, {25: 30, 33: 4})


def test_a_blackout_before_any_checkpoint_replays_from_the_same_place(cluster: Cluster):
    launch(cluster, "loader", 90, "--checkpoint-every 0 --stored-sums off")
    cluster.until("a step had committed", cluster.commits)
    cluster.black_out()
    # The run has begun, so it keeps its own count.
    launch(cluster, "loader", 90, start=0)
    assert_ends_as_plain(cluster, 90)


@pytest.mark.parametrize(
    ("source", "steps", "cause"),
    [
        ("shuffled", 30, "inside an epoch"),
        ("loader", START, f"has already had {START}"),
        ("short", 30, "beyond the end of the data"),
        ("used-up", 30, "have read all of its epochs"),
        ("misloaded", 30, "cannot go on from its start: KeyError('next')"),
    ],
)
def test_a_start_that_cannot_go_on_is_refused(cluster: Cluster, source, steps, cause):
    launch(cluster, source, steps)
    assert cluster.launcher.wait(PATIENCE_S) != 0
    assert cause in cluster.output() and not cluster.commits()


@pytest.mark.parametrize("start_step", [-1, 2.5, "20", None])
def test_a_start_that_is_no_count_is_refused(start_step):
    model, optimizer, _ = script.build().values()
    with pytest.raises(spareline.BadInputError, match="start_step is"):
        spareline.Run(model, optimizer, start_step=start_step)
