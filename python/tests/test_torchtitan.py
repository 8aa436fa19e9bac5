"""torchtitan under Spareline must train as plain torchtitan does with `dp_replicate`.

`make test-torchtitan` runs the short form, and `make test-torchtitan-full` every layout with three
groups. titan_script.py explains the words of each case.
"""

import gc
import json
import math
import os
import subprocess
import sys
from collections import defaultdict
from contextlib import closing
from dataclasses import dataclass, fields, replace
from functools import reduce, wraps
from importlib.util import find_spec
from pathlib import Path
from signal import SIGKILL
from types import SimpleNamespace

import fsspec
import pytest
import torch
import torch.distributed as dist
from tensorboard.backend.event_processing.event_file_loader import LegacyEventFileLoader
from torch.distributed.checkpoint.format_utils import dcp_to_torch_save

import graphs_script
import strikes
import titan_script
from cluster import PATIENCE_S, Cluster
from spareline import BadInputError
from spareline.integrations.torchtitan import SparelineTrainer, with_spareline
from spareline.integrations.torchtitan import config as settings
from spareline.integrations.torchtitan.experts import _hooks_of
from spareline.integrations.torchtitan.reporting import Reporter
from spareline.parallel import replica_group
from spareline.training.joining import RunShape
from test_gpu_faults import OPTIONS
from test_plan import lose_every_checkpoint

# isort: split
from torchtitan.components.checkpointer import BaseCheckpointManager
from torchtitan.components.data import DatasetMixConfig, WeightedDataset
from torchtitan.components.optim import EMA
from torchtitan.config.transform import AsyncTensorParallelTransform, apply_transforms
from torchtitan.models.common.moe.moe import BatchWiseLoadBalanceLoss
from torchtitan.observability.sdc_replayer import SDCReplayer
from torchtitan.trainer import Trainer
from torchtitan.training_engine import TrainingEngine

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")

HERE = Path(__file__).parent
SCRIPT = HERE / "titan_script.py"
IS_FULL = "FULL_FAULTS" in os.environ
GROUPS = 3 if IS_FULL else 2
LOSS = "loss_metrics/global_avg_loss"
AUX_LOSS = "microbatch_wise_load_balance_loss"


def only_in_full(*cases: str) -> list[str]:
    return list(cases) if IS_FULL else []


def ranks_of(case: str) -> int:
    """Each dimension has two ranks. Expert parallelism shares those of the others."""
    return 2 ** len(set(case.split()[1].split("+")) - {"ep", "none"})


def launch(cluster: Cluster, case: str, spares: int = 0, flags: str = "") -> None:
    options = f"--groups {GROUPS} --hosts-per-group {ranks_of(case)} --spares {spares} {flags}"
    cluster.launch(f"{options} --checkpoint-every 5", SCRIPT, cluster.out, *case.split())


def torchrun(
    cluster: Cluster, processes: int, arguments: str, steps: int = 0, script: Path = SCRIPT
) -> None:
    command = [Path(sys.executable).with_name("torchrun"), "--standalone", "--local-addr=127.0.0.1"]
    done = subprocess.run(
        [*command, f"--nproc-per-node={processes}", script, cluster.out, *arguments.split()],
        env=os.environ | {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo"},
        capture_output=True,
        text=True,
        timeout=PATIENCE_S * (1 + IS_FULL) + 5 * steps,
    )
    assert done.returncode == 0, done.stderr


def logged(folder: Path) -> dict[str, dict[int, list[float]]]:
    """Every value that any process wrote for TensorBoard, by its name and its step."""
    curves = defaultdict(lambda: defaultdict(list))
    for file in folder.glob("tb/**/events.*"):
        for event in LegacyEventFileLoader(str(file)).Load():
            for value in event.summary.value:
                curves[value.tag][event.step].append(value.simple_value)
    return curves


def weights(folder: Path) -> dict[str, torch.Tensor]:
    dcp_to_torch_save(folder, folder / "all.pt")
    return torch.load(folder / "all.pt")


def differences(cluster: Cluster, case: str, names: list[str]) -> dict[str, float]:
    """Runs plain torchtitan on the same samples, and compares its metrics and final weights."""
    (cluster.out / "log.json").write_text(json.dumps(log := cluster.log()))
    torchrun(cluster, GROUPS * ranks_of(case), f"{case} --plain", len(log))
    ours, plain = logged(cluster.out / "spareline"), logged(cluster.out / "plain")
    assert ours.keys() == plain.keys() | {"replica_groups"}
    worst = {}
    for name in (name for name in plain if name.startswith(tuple(names))):
        pairs = [(x, plain[name][step][0]) for step, xs in ours[name].items() for x in xs]
        worst[name] = max(abs(x - expected) / expected for x, expected in pairs)

    last = f"step-{len(log)}"
    final = weights(cluster.out / "spareline/checkpoint/export" / last)
    expected = weights(cluster.out / "plain/checkpoint" / last)
    assert final.keys() == expected.keys()
    for name, tensor in expected.items():
        kind = "expert biases" if "expert_bias" in name else "weights"
        error = float((final[name] - tensor).norm() / tensor.norm())
        worst[kind] = max(worst.get(kind, 0), error)
    print(f"{case}, {last}: the largest relative differences are", json.dumps(worst))
    return worst


@pytest.mark.parametrize(
    "case",
    [
        "llama fsdp prompts accumulate validate",
        *only_in_full(
            "deepseek fsdp+ep",
            "llama none prompts validate profile",
            "llama fsdp+tp prompts validate",
            "llama fsdp+pp prompts accumulate validate",
            "llama tp+pp interleaved",
            "llama fsdp+cp prompts validate",
            "deepseek fsdp accumulate",
            "deepseek fsdp+tp+ep",
            "deepseek fsdp+pp+ep validate",
            "deepseek fsdp+cp+ep",
        ),
    ],
)
def test_without_faults_the_curves_are_those_of_plain_torchtitan(cluster: Cluster, case: str):
    # A run may begin without a slow group, whose padding the plain job would count as tokens.
    launch(cluster, case, flags=f"--min-groups {GROUPS}")
    cluster.finish()
    assert cluster.log() == [list(range(GROUPS))] * titan_script.STEPS
    assert not cluster.events("fenced")
    names = ["loss_metrics", "grad_norm", "lr/", "n_tokens", "validation_metrics/loss", AUX_LOSS]
    assert all(error < 1e-4 for error in differences(cluster, case, names).values())
    losses = logged(cluster.out / "spareline")[LOSS]
    assert [len(losses[step]) for step in range(1, 13)] == [1] * 12, "one process must log"


@pytest.mark.parametrize(
    "case",
    [
        "deepseek fsdp+ep",
        "deepseek fsdp batch-wise group-loads qk-clip",
        *only_in_full(
            "qwen3_moe fsdp+ep group-loads",
            "oss fsdp+ep group-loads",
            "llama none huggingface",
            "llama fsdp+tp prompts",
            "llama fsdp+pp prompts validate",
            "llama fsdp muon",
        ),
    ],
)
def test_through_a_kill_and_a_blackout_it_trains_as_plain_torchtitan_on_the_logged_samples(
    cluster: Cluster, case: str
):
    case, ranks = f"{case} pretrained faults", ranks_of(case)
    torchrun(cluster, 1, f"{case} --seed-checkpoint")
    launch(cluster, case, spares=1)
    cluster.train(groups=GROUPS)

    others = [cluster.pids()[cluster.holder(0, rank)] for rank in range(1, ranks)]
    cluster.send(SIGKILL, cluster.holder(0, rank=0))
    cluster.train(groups=GROUPS - 1, steps=1)
    cluster.train(groups=GROUPS)
    assert others == [cluster.pids()[cluster.holder(0, rank)] for rank in range(1, ranks)]
    assert not cluster.events("restore")

    cluster.until("a checkpoint was complete", lambda: cluster.events("checkpoint"))
    cluster.black_out()
    launch(cluster, case, spares=1)
    cluster.train(groups=GROUPS)
    status = cluster.status()
    (cluster.out / "finish").touch()
    cluster.finish()

    log = cluster.log()
    assert len(log[-1]) == GROUPS
    assert "test is void" not in cluster.output()
    cluster.command("audit", cluster.dir)
    names = [LOSS, "grad_norm", "lr/", "validation_metrics/loss", AUX_LOSS]
    # Muon computes in bfloat16.
    tolerance = 1e-2 if "muon" in case else 1e-4
    assert all(error < tolerance for error in differences(cluster, case, names).values())
    ours = logged(cluster.out / "spareline")
    assert [GROUPS - 1] in ours["replica_groups"].values(), "another group must log for the first"
    group_tokens = 64 * 2 ** len({"fsdp", "pp"} & set(case.split()[1].split("+")))
    assert ours["n_tokens_seen"][len(log)] == [group_tokens * sum(map(len, log))]
    seen = group_tokens * sum(map(len, log[: status["step"]]))
    assert 0 < status["tokens"] < seen if "prompts" in case else status["tokens"] == seen


@pytest.mark.skipif(not IS_FULL, reason="`make test-torchtitan-full` runs this")
@pytest.mark.parametrize("case", ["llama none prompts", "deepseek fsdp+ep accumulate"])
def test_through_every_kind_of_event_it_ends_as_plain_torchtitan_that_follows_the_log(
    cluster: Cluster, tmp_path_factory, case: str
):
    """A kill, a blackout, a rewind, new settings, and a run from the store with another kill."""
    case = f"{case} long-schedule"

    def lose_a_host(run: Cluster, group: int) -> None:
        run.train(groups=GROUPS)
        run.send(SIGKILL, run.holder(group))
        run.train(groups=GROUPS - 1, steps=1)
        run.train(groups=GROUPS)

    def finish(run: Cluster) -> None:
        (run.out / "finish").touch()
        run.finish()
        run.command("audit", run.dir)

    launch(cluster, case, spares=1)
    lose_a_host(cluster, group=0)
    cluster.black_out()
    launch(cluster, case, spares=1)
    cluster.train(groups=GROUPS, steps=2)

    target = int(cluster.command("checkpoint", "save").split()[-1])
    cluster.command("checkpoint", "pin", str(target))
    cluster.train(groups=GROUPS, steps=3)
    cluster.command("rewind", "--to", str(target), "--wait")
    cluster.train(groups=GROUPS, steps=3)
    cluster.stop()

    first_with_new_settings = len(cluster.log())
    launch(cluster, f"{case} new-settings", spares=1, flags="--new-settings")
    cluster.train(groups=GROUPS, steps=3)
    finish(cluster)
    abandoned = target, cluster.log().index([]) + 1
    updates = len(cluster.log()) - len(range(*abandoned))

    with closing(Cluster(tmp_path_factory.mktemp("heir"))) as heir:
        origin = f"--from-store {cluster.dir / 'store'} --seed 5"
        launch(heir, f"{case} new-settings", spares=1, flags=origin)
        lose_a_host(heir, group=1)
        finish(heir)

    life = {"log": cluster.log() + heir.log(), "abandoned": abandoned, "first_export": updates}
    life["new_settings"] = first_with_new_settings
    (cluster.out / "life.json").write_text(json.dumps(life))
    torchrun(cluster, GROUPS * ranks_of(case), f"{case} --plain-life", len(life["log"]))
    plain = logged(cluster.out / "plain")
    for run, before, steps in (cluster, 0, updates), (heir, updates, len(heir.log())):
        ours = logged(run.out / "spareline")
        # The loss shows the samples. Abandoned steps have logged under the same numbers.
        for name in LOSS, "grad_norm", "lr/AdamW":
            assert len(ours[name]) >= steps - 4, "only a fault may cost a step its metrics"
            assert min(ours[name]) > before
            for step in ours[name].keys() & range(before + steps + 1):
                expected = pytest.approx(plain[name][step][0], 1e-4)
                assert expected in ours[name][step], (name, before, step)
        final = weights(run.out / f"spareline/checkpoint/export/step-{before + steps}")
        expected = weights(cluster.out / f"plain/checkpoint/step-{before + steps}")
        worst = max(float((it - expected[k]).norm() / it.norm()) for k, it in final.items())
        print(f"{case}: after {before + steps} updates, the weights differ by {worst}")
        assert worst < 1e-4


def test_a_replay_has_the_schedule_that_its_steps_had(cluster: Cluster):
    script = SCRIPT, cluster.out, "llama", "none"
    cluster.launch("--groups 2 --spares 0 --coordinators 1", *script)
    cluster.finish()
    lose_every_checkpoint(cluster)
    cluster.launch("--new-settings", *script, "other-schedule")
    cluster.finish()
    assert cluster.events("restore", "c*")[-1]["step"] == 0
    rates = logged(cluster.out / "spareline")["lr/AdamW"]
    # The decay has nine steps, of which seven are over.
    expected = rates[5][0] / 2 * (1 + math.cos(math.pi * 7 / 9)) / 2
    assert rates[13] == [pytest.approx(expected)]


@pytest.mark.skipif(not IS_FULL, reason="`make test-torchtitan-full` runs this")
@pytest.mark.parametrize(
    "case",
    [
        "deepseek fsdp bfloat16",
        "deepseek fsdp mtp per-group",
        "deepseek fsdp prompts per-group",
        "llama fsdp muon",
        "qwen3_moe fsdp+ep",
        "oss fsdp+ep",
    ],
)
def test_bfloat16_and_further_objectives_keep_the_loss_close(cluster: Cluster, case: str):
    """These are not exact. docs/TORCHTITAN.md says why, and has the differences."""
    launch(cluster, case)
    cluster.finish()
    worst = differences(cluster, case, [LOSS, "grad_norm", AUX_LOSS])
    assert worst[LOSS] < 1e-2


def test_losses_with_token_counts_of_their_own_are_refused_unless_allowed(cluster: Cluster):
    launch(cluster, "deepseek fsdp mtp")
    assert cluster.launcher.wait(PATIENCE_S) != 0
    assert "normalize_losses_per_group=True" in cluster.output()


def test_the_example_runs_an_unchanged_recipe(cluster: Cluster):
    options = ["--module=recipes", "--config=llama", f"--output-dir={cluster.out}"]
    cluster.launch("--groups 2", HERE.parents[1] / "examples/titan/train.py", *options)
    cluster.train(groups=2, steps=2)
    cluster.stop()
    assert cluster.output().count("step:  1 ") == 1


def test_a_spare_of_the_example_takes_any_rank_without_starting_over(cluster: Cluster):
    options = ["--module=recipes", "--config=llama", f"--output-dir={cluster.out}"]
    shape = "--groups 1 --hosts-per-group 2 --spares 1"
    cluster.launch(shape, HERE.parents[1] / "examples/titan/train.py", *options)
    cluster.train(groups=1, steps=1)
    spare = cluster.pids()["h2"]
    cluster.until("the spare had joined", lambda: len(cluster.status().get("hosts", [])) == 3)
    cluster.command("drain", cluster.holder(0, 1))
    cluster.until("the spare had trained", lambda: cluster.events("applied", "h2"))
    assert cluster.pids()["h2"] == spare and "starts over" not in cluster.output()


def deepseek() -> Trainer.Config:
    return titan_script.recipe(Path("/unused"), "deepseek", "fsdp", ["pretrained"])


@pytest.mark.skipif(not find_spec("fakegpu"), reason="this needs testing/fakegpu/run")
@pytest.mark.parametrize(
    "case",
    [
        "llama fsdp validate update-graph",
        *only_in_full(
            "llama fsdp accumulate",
            "llama pp validate",
            "llama pp accumulate",
            "deepseek fsdp accumulate batch-wise group-loads qk-clip",
        ),
    ],
)
def test_its_cuda_graphs_stay_on_and_a_kill_restarts_the_group(cluster: Cluster, case: str):
    case = f"{case} graphs pretrained faults"
    torchrun(cluster, 1, f"{case} --seed-checkpoint")
    launch(cluster, case, spares=1, flags=f"--coordinators 1 {OPTIONS}")
    cluster.train(groups=GROUPS, steps=7)
    cluster.send(SIGKILL, cluster.holder(0, rank=0))
    cluster.train(groups=GROUPS - 1, steps=1)
    cluster.train(groups=GROUPS)
    (cluster.out / "finish").touch()
    cluster.finish()
    assert len(list(cluster.out.glob("captured-*"))) == 2 * GROUPS + 2
    if "update-graph" in case:
        noted = graphs_script.updates_from_graphs(cluster.out)
        assert len(noted) == 2 * GROUPS + 2
        assert max(it.count("r") for it in noted) >= len(cluster.log()) - 4
    names = [LOSS, "grad_norm", "validation_metrics/loss"]
    assert all(error < 1e-4 for error in differences(cluster, case, names).values())


@pytest.mark.parametrize(
    ("setting", "value"),
    [
        ("checkpointer", BaseCheckpointManager.Config()),
        ("checkpointer.enable_first_step_checkpoint", True),
        ("checkpointer.exclude_from_loading", ["dataloader"]),
        ("checkpointer.purge_exempt", object()),
        ("comm.backend", "fake"),
        ("create_seed_checkpoint", True),
        ("dataloader.repeat", False),
        ("optim.ema", EMA.Config(decays=[0.9])),
        ("optim.max_norm", 0),
        ("parallelism.data_parallel_replicate_degree", 5),
        ("sdc_replayer", SDCReplayer.Config()),
        ("training.enable_cpu_offload", True),
        ("training.num_tokens_per_train_step", 1025),
    ],
)
def test_a_setting_that_is_not_supported_is_refused_by_name(setting: str, value: object):
    config, (*path, name) = deepseek(), setting.split(".")
    setattr(reduce(getattr, path, config), name, value)
    with pytest.raises(BadInputError, match=setting):
        settings.check(config)
        settings.for_one_group(config, GROUPS, run_seed=0)


def test_a_recipe_with_a_fast_kernel_gets_native_process_groups(monkeypatch):
    assert settings.process_groups(deepseek()) is None
    overlap = AsyncTensorParallelTransform(
        enable_sequence_parallel=True, disable_inplace_wgrad_accum=True
    )
    with_tp = titan_script.recipe(Path("/unused"), "llama", "tp", [])
    configs = {"AsyncColumnParallelLinear": apply_transforms(with_tp, [overlap])}
    for setting, value in [
        ("dist_moe_runtime", object()),
        ("parallelism.fsdp_symm_mem_scope", "all"),
        ("training.disable_cuda_graphs", False),
    ]:
        configs[setting], (*path, name) = deepseek(), setting.split(".")
        setattr(reduce(getattr, path, configs[setting]), name, value)
    monkeypatch.setattr(settings, "cuda_graphs_supported", lambda: True)
    for setting, config in configs.items():
        settings.check(config)
        assert settings.process_groups(config) == "native"
        with monkeypatch.context() as patch, pytest.raises(BadInputError, match=setting):
            patch.setenv("SPARELINE_PROCESS_GROUPS", "proxy")
            settings.process_groups(config)


@pytest.mark.parametrize("per_microbatch", [False, True])
def test_a_balanced_run_keeps_only_graphs_that_suit_any_batch(monkeypatch, per_microbatch: bool):
    training = (config := deepseek()).training
    training.disable_cuda_graphs, training.cuda_graph_per_microbatch_group = False, per_microbatch
    monkeypatch.setattr(settings, "cuda_graphs_supported", lambda: True)
    group = SimpleNamespace(slot=SimpleNamespace(is_balanced=True))
    monkeypatch.setattr(replica_group, "_current", group)
    settings.for_one_group(config, GROUPS, run_seed=0)
    assert training.disable_cuda_graphs is not per_microbatch


def test_code_that_would_be_bypassed_or_see_only_one_group_is_refused_by_name():
    @dataclass(kw_only=True, slots=True)
    class WithTorchft(Trainer.Config):
        fault_tolerance: object = None

    def clip_attention_scores(*_):
        pass

    config = deepseek()
    with pytest.raises(BadInputError, match="without torchft"):
        with_spareline(WithTorchft(**{f.name: getattr(config, f.name) for f in fields(config)}))

    config = deepseek()
    router = config.model.layers[1].feed_forward.router
    router.aux_loss = BatchWiseLoadBalanceLoss.Config(coeff=1e-3, num_experts=8)
    with pytest.raises(BadInputError, match=r"BatchWiseLoadBalanceLoss at model\.layers\.1"):
        settings.experts_counted_per_group(with_spareline(config), GROUPS)
    assert settings.experts_counted_per_group(with_spareline(config), groups=1) == {8}

    optimizer = torch.optim.SGD([torch.zeros(1)])
    optimizer.register_step_post_hook(clip_attention_scores)
    with pytest.raises(BadInputError, match="optimizer hook of `test_code"):
        _hooks_of(optimizer)


@pytest.fixture
def build(monkeypatch, tmp_path):
    """Builds a trainer in this process, as the only rank of a group. It cannot take a step."""
    for name, value in {"RANK": "0", "LOCAL_RANK": "0", "WORLD_SIZE": "1"}.items():
        monkeypatch.setenv(name, value)
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    module, group = sys.modules[SparelineTrainer.__module__], SimpleNamespace()
    monkeypatch.setattr(module, "init_process_group", lambda **_: RunShape(GROUPS, 1, 0))
    monkeypatch.setattr(replica_group, "current", lambda: group)

    def start(*_, **__):
        raise InterruptedError

    def build(kind=SparelineTrainer, config=None, run: int = 1) -> SparelineTrainer:
        group.slot = SimpleNamespace(run=run)
        return kind(with_spareline(config or titan_script.recipe(tmp_path, "llama", "none", [])))

    monkeypatch.setattr(module, "Run", start)
    yield build
    dist.destroy_process_group()
    gc.enable()  # torchtitan has turned it off.


@pytest.mark.parametrize(("part", "expected"), [(1, [0, 3]), (3, [0, 0])])
def test_a_made_up_batch_is_not_added_to_its_groups_maximum(part: int, expected: list[int]):
    tokens = torch.tensor(8)
    engine = SimpleNamespace(device="cpu", pp_has_last_stage=True)
    engine.forward_backward = lambda **_: SimpleNamespace(loss=torch.tensor(1.5))
    trainer = SimpleNamespace(
        engine=engine,
        run=SimpleNamespace(batch_group=part, batch_id=SimpleNamespace(group=1)),
        num_pp_microbatches=1,
        _groups=2,
        _step_tokens=16,
        _is_first_of_stage=True,
        _balancing=SimpleNamespace(take_stats=dict),
        _reduce=lambda values, *_: values,
    )
    data = [SimpleNamespace(loss_token_counts=tokens, routing_token_counts=tokens)]
    *_, stats = SparelineTrainer._forward_backward(trainer, data)
    assert stats["max_loss"].tolist() == expected


def until_the_first_step(trainer: SparelineTrainer) -> SparelineTrainer:
    with pytest.raises(InterruptedError):
        trainer.train()
    return trainer


@pytest.mark.parametrize(
    "method",
    [
        "engine.checkpointer._should_save",
        "engine.load_state_dict",
        "engine.optim._update",
        "engine.optim.gradient_clipper.clip_grad_norm_",
        "engine.optim.optimizers.state_dict",
        "engine.optim.optimizers.step",
        "engine.optim.step",
        "engine.optim_step",
        "engine.save_checkpoint",
        "microbatch_generator",
        "should_continue_training",
        "train_step",
    ],
)
def test_a_method_that_would_not_run_is_refused_by_name(build, monkeypatch, method: str):
    trainer, (*path, name) = build(), method.split(".")
    part = reduce(getattr, path, trainer)
    kind, own = type(part), wraps(getattr(type(part), name))(lambda *_: None)
    subclass = type(kind.__name__, (kind,), {name: own})
    for change in (part, "__class__", subclass), (kind, name, own), (part, name, own):
        with monkeypatch.context() as patch:
            patch.setattr(*change)
            with pytest.raises(BadInputError, match=rf"{kind.__name__}\.{name} "):
                trainer.train()


def test_other_code_that_would_not_run_is_refused_and_the_rest_is_not(build):
    class Theirs(Trainer):
        def train(self):
            super().train()

    class Engine(TrainingEngine):
        def forward_backward(self, **arguments):
            return super().forward_backward(**arguments)

    until_the_first_step(build(type("Mine", (Theirs, SparelineTrainer), {"engine_cls": Engine})))
    with pytest.raises(BadInputError, match=r"Theirs\.train would not run"):
        build(type("Mine", (SparelineTrainer, Theirs), {}))
    (trainer := build()).engine.checkpointer.states["curriculum"] = {}
    with pytest.raises(BadInputError, match="'curriculum' would not be saved"):
        trainer.train()


def test_a_loader_that_may_mask_is_refused_before_any_batch_is_masked(build, tmp_path):
    plain = titan_script.recipes.documents("train")
    masking = replace(plain, processor=titan_script.Prompts.Config())
    for model, rare in ("llama", masking), ("deepseek", plain), ("deepseek", masking):
        config = titan_script.recipe(tmp_path, model, "none", [])
        parts = WeightedDataset(dataset=plain), WeightedDataset(dataset=rare, weight=1e-9)
        mix = DatasetMixConfig(datasets=parts)
        config.dataloader.dataset = replace(config.dataloader.dataset, dataset=mix)
        if (model, rare) != ("deepseek", masking):
            build(config=config)
    with pytest.raises(BadInputError, match=r"(?s)Prompts.*normalize_losses_per_group=True"):
        build(config=config)
    build(config=with_spareline(config, normalize_losses_per_group=True))


@pytest.mark.parametrize("place", ["folder", "huggingface", "memory://outputs"])
def test_an_export_replaces_all_of_the_runs_own_and_nothing_else(build, tmp_path, place: str):
    def export(run: int, steps: int = 12, stopped_after: int = 12) -> None:
        config = titan_script.recipe(tmp_path, "llama", "none", [])
        config.training.steps, config.checkpointer.folder = steps, folder
        config.checkpointer.last_save_in_hf = place == "huggingface"
        trainer = until_the_first_step(build(config=config, run=run))
        trainer.run = SimpleNamespace(is_main_group=True)
        trainer._progress["step"] = stopped_after
        trainer._export_final_weights()

    folder = place if "://" in place else str(tmp_path / place)
    files, target = fsspec.url_to_fs(f"{folder}/export/step-12")
    export(run=1)
    names = files.find(target)
    files.pipe(f"{target}/stale.safetensors", b"from an attempt with more ranks")
    export(run=1)
    assert files.find(files._parent(target)) == names

    before = files.cat(names)
    with pytest.raises(BadInputError, match="step-12, which has another export"):
        export(run=2, stopped_after=5)
    with pytest.raises(BadInputError, match="step-12, which has another export"):
        export(run=2, steps=20)
    assert files.cat(files.find(files._parent(target))) == before


@pytest.mark.parametrize("in_hf", [False, True])
def test_a_paused_export_does_not_replace_that_of_a_later_attempt(build, tmp_path, in_hf: bool):
    config = titan_script.recipe(tmp_path, "llama", "none", [])
    config.checkpointer.last_save_in_hf = in_hf
    trainer = until_the_first_step(build(config=config))
    checkpointer, whole = trainer.engine.checkpointer, []

    def files() -> list[Path]:
        return sorted(tmp_path.glob("checkpoint/export/step-12/**/*"))

    def save_after_a_pause(*arguments, **options) -> None:
        del checkpointer.save
        trainer._export.write(12)
        whole.extend(files())
        checkpointer.save(*arguments, **options)

    checkpointer.save = save_after_a_pause
    with pytest.raises(FileNotFoundError, match="a later attempt"):
        trainer._export.write(12)
    assert whole and files() == whole


@pytest.mark.parametrize("is_main_group", [True, False])
def test_a_processors_own_log_runs_on_every_rank_of_the_main_group(build, is_main_group: bool):
    trainer, logged = build(), []
    trainer.metrics_processor.log = lambda step, *_: logged.append(step)
    run = SimpleNamespace(is_main_group=is_main_group)
    reporter = Reporter(trainer, run, trainer.config, is_logging_rank=False)
    reporter.log(SimpleNamespace(step=1, loss=0, grad_norm=0), 0, {})
    assert logged == [1] * is_main_group


def test_a_recipe_without_a_seed_gives_all_groups_the_seed_of_the_run():
    config = deepseek()
    config.debug.seed = None
    settings.for_one_group(config, GROUPS, run_seed=7)
    assert config.debug.seed == 7


@pytest.mark.parametrize("strike", strikes.ALL if IS_FULL else [("before_save", "kill")], ids=str)
def test_the_export_is_made_although_the_main_process_is_struck(cluster: Cluster, strike):
    strikes.survive(cluster, lambda: launch(cluster, "llama none"), *strike)
    (export,) = cluster.out.glob(f"spareline/checkpoint/export/step-{len(cluster.log())}")
    dcp_to_torch_save(export, cluster.out / "export.pt")
    saved, final = torch.load(cluster.out / "export.pt", weights_only=False), cluster.export()
    assert saved["norm.weight"].equal(final["norm.weight"])


@pytest.mark.skipif(not IS_FULL, reason="`make test-torchtitan-full` runs this")
@pytest.mark.parametrize("mode", ["constant", "balanced"])
@pytest.mark.parametrize("case", ["llama fsdp prompts accumulate", "llama pp prompts accumulate"])
def test_a_batch_that_does_not_shrink_trains_as_without_faults(cluster: Cluster, case, mode):
    case = f"{case} pretrained faults"
    torchrun(cluster, 1, f"{case} --seed-checkpoint")
    launch(cluster, case, flags=f"--set global_batch={mode}")
    cluster.train(groups=GROUPS, steps=2)
    cluster.send(SIGKILL, cluster.holder(0, rank=0))
    cluster.train(groups=GROUPS - 1, steps=2)
    cluster.train(groups=GROUPS, steps=2)
    (cluster.out / "finish").touch()
    cluster.finish()
    assert set(map(len, cluster.log())) == {GROUPS}
    names = [LOSS, "grad_norm"]
    assert all(error < 1e-4 for error in differences(cluster, case, names).values())
