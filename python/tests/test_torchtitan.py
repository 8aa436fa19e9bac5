"""torchtitan under Spareline must train as plain torchtitan does with `dp_replicate`.

`make test-torchtitan` runs the short form, and `make test-torchtitan-full` every layout with three
groups. titan_script.py explains the words of each case.
"""

import json
import math
import os
import subprocess
import sys
from collections import defaultdict
from dataclasses import dataclass, fields
from functools import reduce
from pathlib import Path
from signal import SIGKILL

import pytest
import torch
from tensorboard.backend.event_processing.event_file_loader import LegacyEventFileLoader
from torch.distributed.checkpoint.format_utils import dcp_to_torch_save

import strikes
import titan_script
from cluster import PATIENCE_S, Cluster
from spareline import BadInputError
from spareline.integrations.torchtitan import config as settings
from spareline.integrations.torchtitan import with_spareline
from spareline.integrations.torchtitan.experts import _hooks_of
from test_plan import lose_every_checkpoint

# isort: split
from torchtitan.components.optim import EMA, OptimizersContainer
from torchtitan.config.transform import AsyncTensorParallelTransform, apply_transforms
from torchtitan.models.common.moe.moe import BatchWiseLoadBalanceLoss
from torchtitan.observability.sdc_replayer import SDCReplayer
from torchtitan.trainer import Trainer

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


def launch(cluster: Cluster, case: str, spares: int = 0) -> None:
    options = f"--groups {GROUPS} --hosts-per-group {ranks_of(case)} --spares {spares}"
    cluster.launch(f"{options} --checkpoint-every 5", SCRIPT, cluster.out, *case.split())


def torchrun(cluster: Cluster, processes: int, arguments: str, steps: int = 0) -> None:
    command = [Path(sys.executable).with_name("torchrun"), "--standalone", "--local-addr=127.0.0.1"]
    done = subprocess.run(
        [*command, f"--nproc-per-node={processes}", SCRIPT, cluster.out, *arguments.split()],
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
    launch(cluster, case)
    cluster.finish()
    names = ["loss_metrics", "grad_norm", "lr/", "n_tokens", "validation_metrics/loss", AUX_LOSS]
    assert all(error < 1e-4 for error in differences(cluster, case, names).values())
    losses = logged(cluster.out / "spareline")[LOSS]
    assert [len(losses[step]) for step in range(1, 13)] == [1] * 12, "one process must log"


@pytest.mark.parametrize(
    "case",
    [
        "deepseek fsdp+ep",
        *only_in_full(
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


def deepseek() -> Trainer.Config:
    return titan_script.recipe(Path("/unused"), "deepseek", "fsdp", ["pretrained"])


@pytest.mark.parametrize(
    ("setting", "value"),
    [
        ("checkpointer.initial_load_model_only", False),
        ("checkpointer.last_save_model_only", False),
        ("checkpointer.load_step", 500),
        ("comm.backend", "fake"),
        ("create_seed_checkpoint", True),
        ("dataloader.repeat", False),
        ("dist_moe_runtime", object()),
        ("optim.ema", EMA.Config(decays=[0.9])),
        ("optim.max_norm", 0),
        ("parallelism.data_parallel_replicate_degree", 5),
        ("parallelism.fsdp_symm_mem_scope", "all"),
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


def test_code_that_would_be_bypassed_or_see_only_one_group_is_refused_by_name():
    class Skipping(OptimizersContainer):
        @dataclass(kw_only=True, slots=True)
        class Config(OptimizersContainer.Config):
            pass

        def step(self):
            pass

    @dataclass(kw_only=True, slots=True)
    class WithTorchft(Trainer.Config):
        fault_tolerance: object = None

    def clip_attention_scores(*_):
        pass

    config = deepseek()
    with pytest.raises(BadInputError, match="without torchft"):
        with_spareline(WithTorchft(**{f.name: getattr(config, f.name) for f in fields(config)}))

    config.optim.optimizer = Skipping.Config()
    with pytest.raises(BadInputError, match=r"Skipping at optim\.optimizer"):
        settings.check(config)

    config = deepseek()
    router = config.model.layers[1].feed_forward.router
    router.aux_loss = BatchWiseLoadBalanceLoss.Config(coeff=1e-3, num_experts=8)
    with pytest.raises(BadInputError, match=r"BatchWiseLoadBalanceLoss at model\.layers\.1"):
        settings.check(config)

    config = titan_script.recipe(Path("/unused"), "llama", "tp", [])
    config = apply_transforms(
        config,
        [
            AsyncTensorParallelTransform(
                enable_sequence_parallel=True, disable_inplace_wgrad_accum=True
            )
        ],
    )
    with pytest.raises(BadInputError, match="AsyncColumnParallelLinear"):
        settings.check(config)

    optimizer = torch.optim.SGD([torch.zeros(1)])
    optimizer.register_step_post_hook(clip_attention_scores)
    with pytest.raises(BadInputError, match="optimizer hook of `test_code"):
        _hooks_of(optimizer)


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
