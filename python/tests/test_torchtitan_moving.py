"""A run moves from plain torchtitan to Spareline and back, and trains as if it had never moved."""

import json
import shutil
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path
from signal import SIGKILL

import pytest
import torch
from safetensors.torch import save_file
from torch.distributed.checkpoint.format_utils import dcp_to_torch_save

import test_torchtitan
import titan_script
from cluster import PATIENCE_S, Cluster
from spareline import BadInputError
from spareline import convert as converter
from spareline.integrations.torchtitan import (
    DataPhase,
    with_spareline,
    write_checkpoint,
    write_hugging_face,
)
from spareline.layout import local
from test_gpu_faults import OPTIONS
from test_torchtitan import GROUPS, LOSS, build, logged, only_in_full, ranks_of, weights  # noqa: F401
from titan_moving_script import CHANGE

# isort: split
from torchtitan.components.checkpointer import CheckpointManager
from torchtitan.components.checkpointer.torch_checkpointing import TorchCheckpointingManager

pytestmark = test_torchtitan.pytestmark

SCRIPT = Path(__file__).with_name("titan_moving_script.py")
ALL = list(range(GROUPS))
#: A group sits one step out, so only the loaders' own states say where the data goes on.
BEFORE = [ALL, ALL[1:], ALL]
LLAMA_ROPE = {
    "rope_type": "llama3",
    "factor": 8.0,
    "low_freq_factor": 1.0,
    "high_freq_factor": 4.0,
    "original_max_position_embeddings": 8192,
}
EVALUATE = """
import json, sys, torch, transformers
load = transformers.AutoModelForCausalLM.from_pretrained
model, report = load(sys.argv[1], output_loading_info=True)
assert not any(report.values()), report
tokens = torch.tensor(json.loads(sys.argv[2]))
print(model(tokens, labels=tokens).loss.item())
"""


def plain(cluster: Cluster, part: str, case: str, log: list[list[int]]) -> None:
    (cluster.out / "log.json").write_text(json.dumps(log))
    arguments = f"{part} {case} {len(log)}"
    test_torchtitan.torchrun(cluster, GROUPS * ranks_of(case), arguments, len(log), SCRIPT)


@pytest.mark.parametrize(
    "case", ["llama none", *only_in_full("deepseek fsdp+ep", "llama fsdp+pp", "llama fsdp+tp")]
)
def test_a_run_moves_in_and_out_through_a_kill_and_a_blackout(cluster: Cluster, case: str):
    shape = f"--groups {GROUPS} --hosts-per-group {ranks_of(case)} --spares 1 --checkpoint-every 5"
    launch = shape, SCRIPT, cluster.out, "spareline", *case.split()
    plain(cluster, "before", case, BEFORE)
    cluster.launch(*launch)
    cluster.train(groups=GROUPS, steps=2)
    cluster.send(SIGKILL, cluster.holder(0))
    cluster.train(groups=GROUPS - 1, steps=1)
    cluster.train(groups=GROUPS, steps=2)

    saved = int(cluster.command("checkpoint", "save").split()[-1])
    cluster.command("checkpoint", "pin", str(saved))
    export, step = cluster.out / "all.safetensors", len(BEFORE) + saved
    cluster.command("checkpoint", "export", export, "--optimizer", "--step", str(saved))
    convert = [sys.executable, SCRIPT, cluster.out, "convert", *case.split(), str(step)]
    subprocess.run(convert, check=True, timeout=PATIENCE_S)
    converter.to_dcp(export, cluster.out / "dcp")
    both = weights(cluster.out / "dcp")
    assert both["norm.weight"].equal(both["model.norm.weight"]), "torchtitan reads the first"

    # The folder now has a later checkpoint, with which no new process may begin.
    cluster.black_out()
    cluster.launch(*launch)
    cluster.train(groups=GROUPS, steps=2)
    (cluster.out / "finish").touch()
    cluster.finish()
    ours = logged(cluster.out / "moving")
    shutil.rmtree(cluster.out / "moving/tb")

    log = [*BEFORE, *cluster.log()[:saved], ALL, ALL]
    plain(cluster, "after", case, log)
    plain(cluster, "whole", case, log)
    after, whole = logged(cluster.out / "moving"), logged(cluster.out / "whole")
    assert sorted(after[LOSS]) == [step + 1, step + 2]
    assert len(ours[LOSS].keys() & range(len(BEFORE) + 1, step + 1)) >= saved - 1
    for name in LOSS, "grad_norm", "lr/AdamW":
        for number, values in (
            {k: it for k, it in ours[name].items() if k <= step} | after[name]
        ).items():
            assert values == pytest.approx(whole[name][number] * len(values), 1e-4), (name, number)
    final, expected = (
        weights(cluster.out / it / f"checkpoint/step-{step + 2}") for it in ("moving", "whole")
    )
    assert all((final[k] - it).norm() < 1e-4 * it.norm() for k, it in expected.items())


@pytest.mark.skipif(not find_spec("fakegpu"), reason="this needs testing/fakegpu/run")
def test_a_recipe_with_torch_checkpointing_moves_in_on_cuda_and_saves_at_the_end(cluster: Cluster):
    case, shape = "llama:tcm fsdp", f"--groups {GROUPS} --hosts-per-group 2 --spares 1"
    launch = f"{shape} --coordinators 1 {OPTIONS}", SCRIPT, cluster.out, "spareline", *case.split()
    plain(cluster, "before", case, BEFORE)
    cluster.launch(*launch)
    cluster.train(groups=GROUPS, steps=2)
    cluster.send(SIGKILL, cluster.holder(0))
    cluster.train(groups=GROUPS - 1, steps=1)
    cluster.black_out()
    cluster.launch(*launch)
    cluster.train(groups=GROUPS, steps=2)
    (cluster.out / "finish").touch()
    cluster.finish()
    plain(cluster, "whole", case, log := [*BEFORE, *cluster.log()])
    dcp_to_torch_save(cluster.out / f"moving/checkpoint/export/step-{len(log)}", cluster.out / "pt")
    final = torch.load(cluster.out / "pt", weights_only=False)
    expected = weights(cluster.out / f"whole/checkpoint/step-{len(log)}")
    assert all((final[k] - it).norm() < 1e-4 * it.norm() for k, it in expected.items())
    assert final.keys() - expected.keys() == {"optimizer", "lr_scheduler", "train_state"}
    assert final["train_state"]["step"] == len(log)


@pytest.mark.skipif(not test_torchtitan.IS_FULL, reason="`make test-torchtitan-full` runs this")
def test_one_group_goes_on_with_the_shards_of_all_and_gives_them_back(cluster: Cluster):
    plain(cluster, "before", "llama none", BEFORE)
    cluster.launch("--groups 1 --spares 1", SCRIPT, cluster.out, "shards", "llama", "none")
    cluster.train(groups=1, steps=3)
    cluster.stop()
    export, log = cluster.out / "all.safetensors", [*BEFORE, *[ALL] * (len(cluster.log()) + 2)]
    cluster.command("checkpoint", "export", export, "--optimizer", "--store", cluster.dir / "store")
    convert = [sys.executable, SCRIPT, cluster.out, "convert", "llama", "none", str(len(log) - 2)]
    subprocess.run(convert, check=True, timeout=PATIENCE_S)
    for part in "after", "whole":
        plain(cluster, part, "llama none", log)
    final, expected = (
        weights(cluster.out / it / f"checkpoint/step-{len(log)}") for it in ("moving", "whole")
    )
    assert all((final[k] - it).norm() < 1e-4 * it.norm() for k, it in expected.items())


@pytest.mark.skipif(not test_torchtitan.IS_FULL, reason="`make test-torchtitan-full` runs this")
def test_a_balanced_run_that_is_resized_trains_as_plain_torchtitan_and_moves_out(cluster: Cluster):
    shape = f"--groups {GROUPS} --min-groups 1 --spares 0 --set global_batch=balanced"
    launch = shape, SCRIPT, cluster.out, "spareline", "llama", "none"
    plain(cluster, "before", "llama none", BEFORE)
    cluster.launch(*launch)
    cluster.train(groups=GROUPS, steps=2)
    cluster.send(SIGKILL, cluster.holder(GROUPS - 1))
    cluster.command("resize", "--groups", "1", "--wait")
    cluster.train(groups=1, steps=3)
    cluster.black_out()
    cluster.launch(*launch)
    cluster.train(groups=1, steps=2)
    cluster.stop()
    export, log = cluster.out / "all.safetensors", [*BEFORE, *[ALL] * (len(cluster.log()) + 2)]
    cluster.command("checkpoint", "export", export, "--optimizer", "--store", cluster.dir / "store")
    convert = [sys.executable, SCRIPT, cluster.out, "convert", "llama", "none", str(len(log) - 2)]
    subprocess.run(convert, check=True, timeout=PATIENCE_S)
    for part in "after", "whole":
        plain(cluster, part, "llama none", log)
    final, expected = (
        weights(cluster.out / it / f"checkpoint/step-{len(log)}") for it in ("moving", "whole")
    )
    assert all((final[k] - it).norm() < 1e-4 * it.norm() for k, it in expected.items())
    tokens = [logged(cluster.out / it)["n_tokens_seen"][len(log)] for it in ("moving", "whole")]
    assert tokens[0] == tokens[1]


@pytest.mark.skipif(not test_torchtitan.IS_FULL, reason="`make test-torchtitan-full` runs this")
def test_a_data_phase_is_what_plain_torchtitan_resumes_with_whatever_fails(cluster: Cluster):
    shape = f"--groups {GROUPS} --spares 1 --checkpoint-every 5 --set global_batch=constant"
    launch = shape, SCRIPT, cluster.out, "phases", "llama", "none"
    cluster.launch(*launch)
    cluster.until("a step had committed", cluster.commits)
    cluster.send(SIGKILL, cluster.holder(0))
    cluster.until("the phase had begun", lambda: CHANGE + 1 in cluster.commits())
    cluster.black_out()
    cluster.launch(*launch)
    cluster.train(groups=GROUPS, steps=3)
    (cluster.out / "finish").touch()
    cluster.finish()

    plain(cluster, "mixed", "llama none", [ALL] * (CHANGE - 1))
    plain(cluster, "remixed", "llama none", log := cluster.log())
    final = weights(cluster.out / f"phases/checkpoint/export/step-{len(log)}")
    expected = weights(cluster.out / f"moving/checkpoint/step-{len(log)}")
    assert all((final[k] - it).norm() < 1e-4 * it.norm() for k, it in expected.items())
    tokens = [logged(cluster.out / it)["n_tokens_seen"][len(log)] for it in ("phases", "moving")]
    assert tokens[0] == tokens[1]


@pytest.mark.parametrize(
    ("phases", "cause"),
    [
        ({1: DataPhase()}, "from 2 on"),
        ({9: DataPhase(num_tokens_per_train_step=64 * GROUPS + 64)}, f"multiple of {64 * GROUPS}"),
    ],
)
def test_a_data_phase_that_cannot_work_is_refused(build, tmp_path, phases, cause):  # noqa: F811
    config = titan_script.recipe(tmp_path, "llama", "none", [])
    with pytest.raises(BadInputError, match=cause):
        build(config=with_spareline(config, data_phases=phases))


@pytest.fixture
def saved(build, tmp_path) -> Path:  # noqa: F811
    """A full checkpoint of plain torchtitan's, but for its loaders."""
    engine = build().engine
    engine.num_completed_steps, engine.ntokens_seen = 7, 640
    del engine.checkpointer.states["dataloader"]
    engine.checkpointer.folder, engine.checkpointer.interval = str(tmp_path / "saved"), 1
    engine.save_checkpoint()
    return tmp_path / "saved/step-7"


def begin_from(build, saved: Path, model: str = "llama", layers: int = 2):  # noqa: F811
    config = titan_script.recipe(saved.parents[1], model, "none", [])
    config.model.layers = config.model.layers[:layers]
    config.checkpointer.initial_load_path = str(saved)
    config.checkpointer.initial_load_model_only = False
    return test_torchtitan.until_the_first_step(build(config=config))


def test_a_checkpoint_of_another_model_or_a_half_written_one_is_refused(build, saved):  # noqa: F811
    assert begin_from(build, saved)._progress == {"step": 7, "tokens_seen": 640 * GROUPS}
    with pytest.raises(BadInputError, match=r"`layers\.1\..*which the recipe's model lacks"):
        begin_from(build, saved, layers=1)
    with pytest.raises(BadInputError, match="which the recipe's model lacks"):
        begin_from(build, saved, "deepseek")
    (file := next(saved.glob("*.distcp"))).write_bytes(file.read_bytes()[:1000])
    with pytest.raises(BadInputError, match=r"cannot load torchtitan's checkpoint .*step-7"):
        begin_from(build, saved)
    (saved / ".metadata").unlink()
    with pytest.raises(BadInputError, match="half-written"):
        begin_from(build, saved)


@pytest.mark.parametrize("kind", [CheckpointManager, TorchCheckpointingManager])
def test_a_full_last_checkpoint_lacks_only_the_loaders(build, tmp_path, kind):  # noqa: F811
    def trainer(**options):
        config = titan_script.recipe(tmp_path, "llama", "none", [])
        config.checkpointer = options.pop("kind").Config(**options)
        return test_torchtitan.until_the_first_step(build(config=config))

    first = trainer(kind=kind, last_save_model_only=False)
    first._count_steps(12)
    first._export.write(12)
    last = {"initial_load_path": str(tmp_path / "checkpoint/export/step-12"), "folder": "next"}
    last |= {"initial_load_model_only": False, "exclude_from_loading": ["dataloader"]}
    assert trainer(kind=CheckpointManager, **last)._progress["step"] == 12
    with pytest.raises(BadInputError, match=r"has no metadata\.pkl"):
        trainer(kind=TorchCheckpointingManager, **last)


def test_transformers_computes_the_loss_of_the_model_that_was_exported(build, tmp_path):  # noqa: F811
    trainer = build()
    config, (model,) = trainer._recipe, trainer.engine.model_parts
    tensors = {name: local(it) for name, it in model.state_dict().items()}
    for name in (it for it in tensors if "qkv" in it):
        tensors[name].mul_(10)  # So that the attention's pattern matters.
    save_file(tensors, export := tmp_path / "model.safetensors")
    config.hf_assets_path = shutil.copytree(config.hf_assets_path, tmp_path / "assets")
    with pytest.raises(BadInputError, match=r"has no config.json"):
        write_hugging_face(config, export, tmp_path / "hf")
    with pytest.raises(BadInputError, match="does not say where the run was"):
        write_checkpoint(config, export, tmp_path / "hf")
    with pytest.raises(BadInputError, match=r"in .*model.safetensors, but .* in the model"):
        write_hugging_face(test_torchtitan.deepseek(), export, tmp_path / "hf")
    assert not list(tmp_path.glob("*hf*"))

    attention = config.model.layers[0].attention
    described = {
        "model_type": "llama",
        "vocab_size": config.model.vocab_size,
        "hidden_size": config.model.dim,
        "intermediate_size": tensors["layers.0.feed_forward.w2.weight"].shape[1],
        "num_hidden_layers": 2,
        "num_attention_heads": attention.n_heads,
        "rms_norm_eps": 1e-5,
        "max_position_embeddings": 1 << 17,
        "rope_parameters": LLAMA_ROPE | {"rope_theta": attention.rope.theta},
    }
    (config.hf_assets_path / "config.json").write_text(json.dumps(described))
    write_hugging_face(config, export, tmp_path / "hf")
    tokens = torch.randint(200, (2, 33), generator=torch.Generator().manual_seed(0))
    batch = titan_script.TokenizedTrainingMicrobatch(
        input=tokens[:, :-1].flatten(),
        labels=tokens[:, 1:].flatten(),
        positions=torch.arange(64) % 32,
        padding_mask=torch.zeros(64, dtype=torch.bool),
        loss_token_counts=(count := torch.tensor(64)),
        routing_token_counts=count.view(1),
    )
    counts = {"global_loss_token_counts": count, "global_routing_token_counts": count.view(1)}
    ours = trainer.engine.forward_backward(microbatch_groups=[[batch]], **counts).loss
    # transformers needs other versions of some libraries than torchtitan does.
    command = [sys.executable, "-E", "-c", EVALUATE, tmp_path / "hf", json.dumps(tokens.tolist())]
    theirs = subprocess.check_output(command, timeout=PATIENCE_S)
    assert float(theirs) == pytest.approx(ours.item(), 1e-5)
