"""torchtitan's own data loader as a stream. `make test-torchtitan` runs this."""

from contextlib import closing
from itertools import islice
from pathlib import Path
from types import SimpleNamespace

import pytest

import streams
from spareline import Stream, StreamShard
from test_streams import Host

data = pytest.importorskip("torchtitan.components.data")


@pytest.mark.parametrize("is_streaming", [False, True])
def test_a_new_host_goes_on_with_the_same_packed_tokens(is_streaming: bool, tmp_path: Path):
    from torchtitan.components.data.text_datasets import TextProcessor

    streams.write_files(tmp_path)
    files = str(tmp_path / "*.data.jsonl")
    source = data.IndexedJsonlSource.Config(patterns=(files,))
    if is_streaming:
        options = {"data_files": files, "cache_dir": str(tmp_path / "hf")}
        source = data.HuggingFaceStreamingSource.Config(
            path="json", split="train", load_dataset_kwargs=options
        )
    processor = TextProcessor.Config(text_fn=lambda row: f"{row['id']} " * (1 + row["id"] % 3))
    dataset = data.SingleDatasetConfig(source=source, processor=processor)
    config = data.GrainDataLoader.Config(
        dataset=data.ConcatThenSplitPackingConfig(dataset=dataset), streaming_shuffle_buffer_size=50
    )

    def build(shard: StreamShard):
        return config.build(
            dp_rank=shard.index,
            dp_world_size=shard.count,
            tokenizer=SimpleNamespace(encode=lambda text, **_: list(text.encode())),
            max_context_length=16,
            num_tokens_per_microbatch=32,
        )

    with closing(build(StreamShard(1, 3, 0, 0))) as plain:
        expected = [microbatch.input.tolist() for microbatch in islice(plain, 200)]
    with closing(Host(Stream(build, microbatches=2), 3)) as source_host:
        source_host.train(60)
    with closing(Host(Stream(build, microbatches=2), 3, source_host)) as new:
        found = [each.input.tolist() for batch in range(60, 100) for each in new.load(1, batch)]
        assert new.source._state_is_exact
    assert found == expected[120:]
