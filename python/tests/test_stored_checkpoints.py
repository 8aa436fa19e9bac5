"""A new run continues from the checkpoints that earlier commits have written."""

from contextlib import closing

import pytest

from cluster import Cluster, lines
from stored_runs.exact import assert_has_had
from test_stored_runs import FOLDER, RUNS, unpack, updates_counted


@pytest.mark.parametrize(
    ("name", "ranks"),
    [*((it, 1 + it.endswith("fsdp")) for it in RUNS), *((it, 1) for it in RUNS if "fsdp" in it)],
)
def test_a_run_continues_from_a_stored_checkpoint(
    cluster: Cluster, tmp_path_factory, name: str, ranks: int
):
    known = unpack(cluster, name)
    done = updates_counted(name, known)
    with closing(Cluster(tmp_path_factory.mktemp("new"))) as new:
        options = f"--groups 2 --min-groups 2 --spares 0 --coordinators 1 --hosts-per-group {ranks}"
        script = [FOLDER / "script.py", new.out, *["--fsdp"] * (ranks > 1), f"--steps={done + 3}"]
        new.launch(f"{options} --from-store {cluster.dir / 'store'}", *script)
        new.finish()
        counted = {line[0] for file in new.out.glob("*.commits.jsonl") for line in lines(file)}
        assert counted == {done + 1, done + 2, done + 3}
        passes = [line for file in new.out.glob("*.passes.jsonl") for line in lines(file)]
        inputs = {(group, batch, rank): x for group, batch, rank, x in passes}
        first = [min(batch for it, batch, _ in inputs if it == group) for group in (0, 1)]
        updates = [
            [[inputs[group, first[group] + nth, rank] for rank in range(ranks)] for group in (0, 1)]
            for nth in range(3)
        ]
        earlier = known["updates"][: known["inherited"] + known["stopped_at"]]
        assert_has_had(new.export(), earlier + updates)
        assert min(first) >= done
        if not name.startswith("51cc3b88") and ranks == len(earlier[0][0]):
            assert updates == known["updates"][len(earlier) :][:3]
