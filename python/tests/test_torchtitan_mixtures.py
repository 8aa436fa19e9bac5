"""A resume may change a mixture's weights, and each source then goes on from where it was."""

import json
import re
from contextlib import closing
from dataclasses import replace
from itertools import islice
from pathlib import Path
from signal import SIGKILL
from types import SimpleNamespace

import pytest

import test_torchtitan
import titan_script
from cluster import Cluster, lines
from spareline import BadInputError, StreamShard
from spareline.integrations.torchtitan import write_checkpoint
from spareline.integrations.torchtitan.data import GroupLoaders
from spareline.integrations.torchtitan.mixtures import logged_mixtures, with_weights
from spareline.integrations.torchtitan.source_places import repeats_in_plain
from spareline.parallel import replica_group
from spareline.state.settings import MIXTURE
from test_torchtitan import GROUPS
from titan_moving_script import mixing_documents

# isort: split
from torchtitan.components import data
from torchtitan.components.data.text_datasets import TextProcessor

SCRIPT = Path(__file__).with_name("titan_moving_script.py")
ARGUMENTS = {
    "tokenizer": SimpleNamespace(encode=lambda text, **_: list(text.encode())),
    "max_context_length": 64,
    "num_tokens_per_microbatch": 64,
}


@pytest.fixture
def config(tmp_path: Path):
    """Two sources, whose documents are `<a0>`, `<a1>` and so on, in that order."""
    parts = []
    for name, weight in ("a", 0.8), ("b", 0.2):
        rows = (json.dumps({"text": f"<{name}{it}>"}) + "\n" for it in range(2000))
        (file := tmp_path / f"{name}.jsonl").write_text("".join(rows))
        source = data.IndexedJsonlSource.Config(patterns=(str(file),))
        processor = TextProcessor.Config(text_fn=lambda row: row["text"] + ".")
        dataset = data.SingleDatasetConfig(source=source, processor=processor)
        parts.append(data.WeightedDataset(dataset=dataset, weight=weight))
    dataset = data.ConcatThenSplitPackingConfig(dataset=data.DatasetMixConfig(datasets=(*parts,)))
    return data.GrainDataLoader.Config(dataset=dataset, shuffle=False)


def read(loader, batches: int, state=None) -> tuple[list[list[int]], dict]:
    with closing(loader):
        if state is not None:
            loader.load_state_dict(state)
        return [it.input.tolist() for it in islice(loader, batches)], loader.state_dict()


def test_no_source_repeats_a_document_or_passes_over_one(config):
    stream = GroupLoaders.around(config).build(dp_rank=0, dp_world_size=1, **ARGUMENTS).stream(None)
    shard = StreamShard(0, 1, 0, 0)

    def plain(config):
        return config.build(dp_rank=0, dp_world_size=1, **ARGUMENTS)

    batches, state = read(stream.mixtures.build("[[0.8, 0.2]]", shard), 20)
    assert batches == read(plain(config), 20)[0] and repeats_in_plain(state) == 0
    for weights, low, high in ("[[0.25, 0.75]]", 0.2, 0.3), ("[[0.5, 0.5]]", 0.45, 0.55):
        whole, _ = read(stream.mixtures.build(weights, shard), 20, state)
        # Another host takes over at once, after the first batch, and later.
        for count in 0, 1, 9, 10:
            more, state = read(stream.mixtures.build(weights, shard), count, state)
            batches += more
        assert batches[-20:] == whole
        text = bytes(it for batch in whole for it in batch)
        assert low < text.count(b"a") / text.count(b"<") < high
    text = bytes(it for batch in batches for it in batch).decode()
    for name in "ab":
        numbers = list(map(int, re.findall(rf"<{name}(\d+)>", text)))
        assert numbers == list(range(len(numbers))) and len(numbers) > 200
    ours = read(stream.mixtures.build(weights, shard), 20, state)[0]
    theirs = read(plain(with_weights(config, weights)), 20, state)[0]
    assert repeats_in_plain(state) > 0 and ours != theirs


@pytest.mark.parametrize("rows", [2, 5])
def test_the_open_bins_of_a_first_fit_packer_keep_their_documents(config, rows: int):
    config = replace(config, dataset=data.FirstFitPackingConfig(dataset=config.dataset.dataset))
    stream = GroupLoaders.around(config).build(dp_rank=0, dp_world_size=1, **ARGUMENTS).stream(None)
    batches, state = [], None
    # The packer has eight bins, so the second change comes while they are open, or right after.
    for weights, count in ("[[0.8, 0.2]]", 11), ("[[0.01, 0.99]]", rows), ("[[0.5, 0.5]]", 11):
        more, state = read(stream.mixtures.build(weights, StreamShard(0, 1, 0, 0)), count, state)
        batches += more
    text = bytes(it for batch in batches for it in batch).decode()
    for name in "ab":
        numbers = sorted(map(int, re.findall(rf"<{name}(\d+)>", text)))
        assert numbers == list(range(len(numbers))) and len(numbers) > 60


def test_the_log_gives_the_earlier_weights_and_what_cannot_follow_is_refused(config, monkeypatch):
    def logged(*earlier: tuple[int, str | None], first_phase: int | None = None, skips=0) -> dict:
        versions = [(last, [(MIXTURE, it)] if it else []) for last, it in earlier]
        slot = SimpleNamespace(origin=None, earlier_settings=versions)
        slot.first_batches_of_settings = [0, *(last + skips for last, _ in earlier)]
        monkeypatch.setattr(replica_group, "_current", SimpleNamespace(slot=slot))
        return logged_mixtures(config, 100, first_phase)

    own, other = "[[0.8, 0.2]]", "[[1.0, 1.0]]"
    assert logged() == logged((5, None)) == logged((5, own), first_phase=0) == {0: own}
    assert logged((3, None), (5, other), (9, other), first_phase=110) == {0: other, 9: own}
    assert logged((9, other), skips=2) == {0: other, 11: own}
    with pytest.raises(BadInputError, match="has taken over from that loader"):
        logged((9, other), first_phase=109)
    with pytest.raises(BadInputError, match="positive and finite"):
        logged_mixtures(with_weights(config, "[[1.0, 0.0]]"), 100, None)
    with pytest.raises(BadInputError, match="has other sources"):
        with_weights(config, "[[1.0, 1.0, 1.0]]")


@pytest.mark.skipif(not test_torchtitan.IS_FULL, reason="`make test-torchtitan-full` runs this")
def test_new_weights_hold_through_a_kill_a_blackout_and_a_run_from_the_store(cluster: Cluster):
    def launch(share: float, flags: str = "") -> None:
        shape = f"--groups {GROUPS} --spares 1 --coordinators 1 --set global_batch=constant"
        cluster.launch(
            f"{shape} {flags}", SCRIPT, cluster.out, "weights", "llama", "none", str(share)
        )

    def kill_and_stop() -> int:
        cluster.train(groups=GROUPS, steps=2)
        cluster.send(SIGKILL, name := cluster.holder(0))
        cluster.until("it was replaced", lambda: cluster.holder(0) != name)
        cluster.train(groups=GROUPS, steps=6)
        cluster.stop()
        return len(cluster.log())

    launch(0.8)
    cluster.train(groups=GROUPS, steps=2)
    cluster.stop()
    first = len(cluster.log())
    recipe = titan_script.recipe(cluster.out, "llama", "none", [])
    recipe = replace(recipe, dataloader=mixing_documents(recipe.dataloader, 0.3))
    store, export = cluster.dir / "store", cluster.out / "before.safetensors"
    cluster.command("checkpoint", "export", export, "--optimizer", "--store", store)
    with pytest.raises(BadInputError, match="would repeat"):
        write_checkpoint(recipe, export, cluster.out / "back")
    launch(0.3, "--new-settings")
    cluster.train(groups=GROUPS, steps=3)
    cluster.black_out()
    launch(0.3)
    second = kill_and_stop()

    export = cluster.out / "all.safetensors"
    cluster.command("checkpoint", "export", export, "--optimizer", "--store", store)
    with pytest.raises(BadInputError, match="would repeat") as refused:
        write_checkpoint(recipe, export, cluster.out / "back")
    repeats = int(re.search(r"accept_repeats=(\d+)", str(refused.value))[1])
    write_checkpoint(recipe, export, cluster.out / "back", accept_repeats=repeats)

    cluster.dir = cluster.out / "heir"
    cluster.access = {"SPARELINE_CONFIG": str(cluster.dir / "run.toml")}
    launch(0.6, f"--from-store {store}")
    cluster.train(groups=GROUPS, steps=2)
    cluster.stop()
    third = len(cluster.log())
    launch(0.1, "--new-settings")
    fourth = kill_and_stop()

    loaders = GroupLoaders.around(recipe.dataloader).build(
        dp_rank=0,
        dp_world_size=1,
        tokenizer=recipe.tokenizer.build(tokenizer_path=recipe.hf_assets_path),
        max_context_length=recipe.training.max_context_length,
        num_tokens_per_microbatch=recipe.training.num_tokens_per_microbatch_per_dp_rank,
    )
    trained = [it for file in cluster.out.glob("tokens-*") for it in lines(file)]
    stretches = (0.8, first), (0.3, second - first), (0.6, third), (0.1, fourth - third)
    for group in range(GROUPS):
        expected, state, shard = [], None, StreamShard(group, GROUPS, 0, 0)
        for share, steps in stretches:
            loader = loaders.stream(None).mixtures.build(json.dumps([[share, 1 - share]]), shard)
            batches, state = read(loader, steps, state)
            expected += batches
        # The last pass of a job may be thrown away, and then has the weights from before.
        for step, tokens in enumerate(expected, 1):
            passes = [it[2] for it in trained if it[:2] == [step, group]]
            assert tokens in passes, (step, group)
            assert step - 1 in (first, second, second + third) or passes == [tokens] * len(passes)
