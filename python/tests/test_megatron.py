"""Megatron-Core under Spareline must train as it does alone with twice the data-parallel size.

`make test-megatron` runs the short form on the fake GPU, and `make test-megatron-full` all of it.
"""

import json
import os
import subprocess
import sys
from copy import deepcopy
from functools import partial
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import torch
import torch.distributed as dist

import graphs_script
from cluster import PATIENCE_S, Cluster, lines
from megatron_script import parallel_state, recipe
from spareline import BadInputError, Stream
from spareline.integrations.megatron import MegatronRun, config, pretrain
from spareline.integrations.megatron.graphs import random, seed_generators
from spareline.parallel import replica_group
from spareline.parallel.native_group import NativeGroup
from spareline.state.settings import Settings
from test_gpu_faults import OPTIONS

SCRIPT = Path(__file__).with_name("megatron_script.py")
EXAMPLES = Path(recipe.__file__).parent
IS_FULL = "FULL_FAULTS" in os.environ
GROUPS, STEPS = 2, 10


@pytest.fixture(autouse=True)
def proxies(monkeypatch):
    monkeypatch.setenv("SPARELINE_PROCESS_GROUPS", "proxy")


def launch(cluster: Cluster, ranks: int, case: str, steps: int = STEPS, flags: str = "") -> None:
    shape = f"--groups {GROUPS} --min-groups {GROUPS} --hosts-per-group {ranks} --spares 1 --seed 0"
    script = [SCRIPT, cluster.out, "spareline", f"--steps={steps}", *case.split()]
    cluster.launch(f"{shape} {OPTIONS} --checkpoint-every 5 {flags}", *script)


def torchrun(cluster: Cluster, processes: int, arguments: str) -> None:
    command = [Path(sys.executable).with_name("torchrun"), "--standalone", "--local-addr=127.0.0.1"]
    done = subprocess.run(
        [*command, f"--nproc-per-node={processes}", SCRIPT, cluster.out, *arguments.split()],
        env=os.environ | {"GLOO_SOCKET_IFNAME": "lo"},
        capture_output=True,
        text=True,
        timeout=2 * PATIENCE_S,
    )
    assert done.returncode == 0, done.stderr


def saved(cluster: Cluster, name: str) -> dict[str, torch.Tensor]:
    return {k: v for file in cluster.out.glob(f"{name}-*.pt") for k, v in torch.load(file).items()}


def recorded(cluster: Cluster, name: str) -> list[dict]:
    return lines(cluster.out / f"{name}.jsonl")


def compare(cluster: Cluster, ranks: int, case: str, batches: list[int]) -> None:
    """With plain Megatron on these batches, and the export with a model without parallelism."""
    (cluster.out / "batches.json").write_text(json.dumps(batches))
    torchrun(cluster, GROUPS * ranks, f"plain {case}")
    ours, plain, initial = (saved(cluster, it) for it in ("spareline", "plain", "initial"))
    assert plain and ours.keys() == plain.keys()
    # In bfloat16 the last bit of a master can decide how its weight is rounded.
    limit = 2e-2 if "bf16" in case else 1e-4
    changes = {name: (initial[name] - it).norm().clamp(min=1e-30) for name, it in plain.items()}
    errors = {name: float((ours[name] - it).norm() / changes[name]) for name, it in plain.items()}
    largest = max(float((ours[name] - it).abs().max()) for name, it in plain.items())
    print(f"{case}: a weight is off by {largest:.1e}, and a change by {max(errors.values()):.1e}")
    assert all(error < limit for error in errors.values()), errors
    steps = (recorded(cluster, f"{mode}-steps") for mode in ("spareline", "plain"))
    norms, plain_norms = ({it["step"]: it["norm"] for it in each} for each in steps)
    assert [norms[it] for it in plain_norms] == pytest.approx([*plain_norms.values()], rel=limit)

    cluster.export()
    whole = [it for it in case.split() if not it.startswith(("--tp", "--pp", "--ep", "--chunks"))]
    torchrun(cluster, 1, " ".join(["export", *whole]))
    expected = recorded(cluster, "plain-evaluations")[-1]
    for mode in "spareline", "export":
        found = recorded(cluster, f"{mode}-evaluations")[-1]
        assert found == pytest.approx(expected, rel=1e-4 if "bf16" in case else 1e-5)


SHORT = [
    (2, "--tp=2 --bf16 --dropout=0.1"),
    (2, "--pp=2 --tied"),
    (2, "--ep=2 --experts=4 --zero --overlap --per-token"),
    (2, "--ep=2 --experts=4 --zero --overlap --per-token --split"),
    (2, "--experts=4 --global-loss=same --muon --zero --bf16"),
]
LONG = [
    (2, "--tp=2 --muon"),
    (2, "--muon --zero --overlap --bf16"),
    (2, "--ep=2 --experts=4 --global-loss=same --per-token"),
    (1, "--bf16 --norm=LayerNorm"),
    (2, "--tp=2"),
    (2, "--tp=2 --width=1024 --overlap"),
    (2, "--pp=2 --per-token"),
    (2, "--pp=2 --tied --per-token --split"),
    (2, "--pp=2 --chunks=2 --layers=4 --tied --dropout=0.1"),
    (2, "--zero --overlap --width=512"),
    (2, "--ep=2 --experts=4 --rarer"),
    (4, "--pp=2 --chunks=2 --layers=4 --zero --overlap --rarer"),
    (4, "--tp=2 --pp=2 --bf16"),
    (4, "--tp=2 --bf16 --zero --overlap"),
    (4, "--pp=2 --tied --zero --overlap"),
]


@pytest.mark.parametrize(("ranks", "case"), SHORT + LONG * IS_FULL)
def test_a_kill_in_the_backward_pass_changes_no_weight(cluster: Cluster, ranks: int, case: str):
    orders = [f"kill-4-1-{ranks - 1}", *["kill-7-0-0"] * IS_FULL]
    for order in orders:
        (cluster.out / order).touch()
    launch(cluster, ranks, case)
    cluster.finish()
    assert not list(cluster.out.glob("kill-*"))
    assert cluster.log() == [list(range(GROUPS))] * STEPS
    starts = recorded(cluster, "spareline-starts")
    assert len(starts) == GROUPS * ranks + len(orders), "a healthy rank must keep its process"
    assert 4 < recorded(cluster, "spareline-steps")[0]["loss"] < 6, "a mean over tokens"
    if "--width" in case:
        sends = [it for it in recorded(cluster, "spareline-sends") if it["key"][0] == STEPS]
        early = sum(it["early"] for it in sends)
        print(f"{early} of {len(sends)} buckets left during the pass")
        assert len({str(it["key"]) for it in sends}) == len(sends) < 2 * early
    compare(cluster, ranks, case, list(range(STEPS)))


@pytest.mark.parametrize(
    "case",
    [
        "--graphs=full_iteration --zero --overlap --per-token --update-graph",
        "--graphs=local --tp=2",
        *["--graphs=full_iteration --pp=2 --per-token --split"] * IS_FULL,
        *["--graphs=local --pp=2 --tied", "--update-graph --bf16 --tp=2"] * IS_FULL,
        *["--graphs=local --zero --overlap", "--ep=2 --experts=4 --zero --overlap"] * IS_FULL,
    ],
)
def test_by_default_a_kill_restarts_its_group_and_graphs_change_no_weight(
    cluster: Cluster, monkeypatch, case: str
):
    monkeypatch.delenv("SPARELINE_PROCESS_GROUPS")
    launch(cluster, 2, case, steps=2 * STEPS)
    cluster.train(groups=GROUPS)
    cluster.send(SIGKILL, cluster.holder(1, rank=1))
    cluster.finish()
    assert len(recorded(cluster, "spareline-starts")) == GROUPS * 2 + 2
    assert "--graphs" not in case or len(recorded(cluster, "spareline-replays")) > 8 * STEPS
    if "--update-graph" in case:
        noted = graphs_script.updates_from_graphs(cluster.out)
        assert len(noted) == GROUPS * 2 + 2 and max(it.count("r") for it in noted) >= 2 * STEPS - 4
    compare(cluster, 2, case, list(range(2 * STEPS)))


@pytest.mark.skipif(not IS_FULL, reason="`make test-megatron-full` runs it")
@pytest.mark.parametrize(
    "case",
    [
        "--ep=2 --experts=4 --zero --per-token",
        "--experts=4 --global-loss=same --muon",
        "--tp=2 --muon",
        "--muon --zero --overlap --bf16",
    ],
)
def test_a_blackout_changes_no_weight_of_experts_or_muon(cluster: Cluster, case: str):
    launch(cluster, 2, case, steps=2 * STEPS)
    cluster.train(groups=GROUPS, steps=7)
    cluster.black_out()
    assert max(cluster.commits()) < 2 * STEPS
    launch(cluster, 2, case, steps=2 * STEPS)
    cluster.finish()
    compare(cluster, 2, case, list(range(2 * STEPS)))


@pytest.mark.skipif(not IS_FULL, reason="`make test-megatron-full` runs it")
def test_a_blackout_a_rewind_and_another_tensor_parallel_size_change_no_weight(cluster: Cluster):
    case = "--zero --overlap --tp=2"
    launch(cluster, 4, case, steps=1000)
    cluster.train(groups=GROUPS, steps=7)
    cluster.black_out()
    launch(cluster, 4, case, steps=1000)
    cluster.train(groups=GROUPS, steps=2)
    target = cluster.command("checkpoint", "save").split()[-1]
    cluster.command("checkpoint", "pin", target)
    cluster.train(groups=GROUPS, steps=2)
    cluster.command("rewind", "--to", target, "--wait")
    cluster.train(groups=GROUPS, steps=2)
    cluster.stop()
    steps = recorded(cluster, "spareline-steps")[-1]["step"]
    for tp in 1, 2:
        store, cluster.dir, steps = cluster.dir / "store", cluster.out / f"tp{tp}", steps + 3
        launch(cluster, 2 * tp, f"{case} --tp={tp}", steps, f"--from-store {store}")
        cluster.finish()
        assert len(cluster.log()) == 3
    batches = {it["step"]: it["batch"] for it in recorded(cluster, "spareline-batches")}
    compare(cluster, 4, case, [batches[step] for step in range(1, steps + 1)])


@pytest.mark.skipif(not IS_FULL, reason="`make test-megatron-full` runs it")
@pytest.mark.parametrize(
    ("mode", "case"),
    [
        ("constant", "--tp=2 --bf16 --dropout=0.1"),
        ("constant", "--ep=2 --experts=4 --zero --overlap --per-token"),
        ("constant", "--pp=2 --chunks=2 --layers=4 --tied --dropout=0.1"),
        ("balanced", "--pp=2 --tied --per-token"),
        ("balanced", "--ep=2 --experts=4 --zero --overlap --per-token --rarer"),
        ("balanced", "--pp=2 --chunks=2 --layers=4 --per-token --stream"),
    ],
)
def test_a_batch_that_does_not_shrink_trains_as_without_faults(cluster: Cluster, mode, case):
    def launch(flags: str, steps: int) -> None:
        shape = f"--groups 3 --hosts-per-group 2 --spares 0 --coordinators 1 --seed 0 {OPTIONS}"
        script = [SCRIPT, cluster.out, "spareline", f"--steps={steps}", *case.split()]
        cluster.launch(f"{shape} {flags}", *script)

    launch(f"--min-groups 2 --set global_batch={mode}", 10**6)
    cluster.train(groups=3, steps=2)
    cluster.send(SIGSTOP, paused := cluster.holder(0, 1))
    cluster.train(groups=2, steps=3)
    cluster.send(SIGCONT, paused)
    cluster.train(groups=3, steps=2)
    cluster.stop()
    struck, steps, cluster.dir = cluster.export(), len(cluster.log()), cluster.out / "calm"
    (cluster.out / "export.safetensors").unlink()
    launch("--min-groups 3", steps)
    cluster.finish()
    error = 0 if mode == "constant" else 1e-4
    torch.testing.assert_close(struck, cluster.export(), rtol=0, atol=error)


@pytest.fixture
def launch_example(cluster: Cluster, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", f"{SCRIPT.parent}:{EXAMPLES}", prepend=":")

    def launch(name: str, options: str) -> None:
        (script := cluster.out / "example.py").write_text(f"import megatron_backports, {name}")
        shape = f"--groups 2 --min-groups 2 --hosts-per-group 2 {OPTIONS}"
        cluster.launch(shape, script, *options.split())

    return launch


@pytest.mark.skipif(not IS_FULL, reason="`make test-megatron-full` runs it")
def test_the_ported_pretrain_script_trains_alike_through_a_kill(cluster: Cluster, launch_example):
    options = f"{(EXAMPLES / 'pretrain.options').read_text()} --lr-decay-iters 1000 --train-iters"
    launch_example("pretrain", f"{options} 1000")
    cluster.train(groups=GROUPS, steps=2)
    mate = cluster.pids()[cluster.holder(1, 0)]
    cluster.send(SIGKILL, cluster.holder(1, 1))
    cluster.until("the group was out", lambda: cluster.events("fenced"))
    cluster.train(groups=GROUPS, steps=3)
    assert mate in cluster.pids().values()
    cluster.stop()
    struck, steps, cluster.dir = cluster.export(), len(cluster.log()), cluster.out / "calm"
    (cluster.out / "export.safetensors").unlink()
    launch_example("pretrain", f"{options} {steps}")
    cluster.finish()
    torch.testing.assert_close(struck, cluster.export(), rtol=0, atol=0)


@pytest.mark.skipif(not IS_FULL, reason="`make test-megatron-full` runs it")
def test_the_example_trains(cluster: Cluster, launch_example):
    launch_example("train", "--tp=2 --steps=3")
    cluster.finish()
    assert cluster.export()["decoder.layers.1.mlp.linear_fc1.weight"].shape == (256, 32)


@pytest.fixture
def built(request):
    """The model, the optimizer and the scheduler, in this process."""
    dist.init_process_group("nccl", store=dist.HashStore(), rank=0, world_size=1)
    yield recipe.build(recipe.parser.parse_args(getattr(request, "param", [])))
    parallel_state.destroy_model_parallel()
    dist.destroy_process_group()


def test_the_run_begins_at_the_step_that_megatron_has_loaded(built, monkeypatch):
    chunks, optimizer, scheduler = built
    assert pretrain.loaded_start(scheduler, 16) == (0, 0)
    scheduler.step(16 * 7)
    monkeypatch.setattr("spareline.Run.__init__", begin := Mock())
    monkeypatch.setattr(MegatronRun, "adapter", Mock(), raising=False)
    MegatronRun(chunks, optimizer, scheduler, increment=16)
    assert begin.call_args.kwargs["start_step"] == 7

    # With --no-load-optim, only the training state knows the step.
    state = SimpleNamespace(iteration=20, consumed_train_samples=320)
    args = SimpleNamespace(global_batch_size=16)
    loaded = SimpleNamespace(get_train_state=lambda: state, get_args=lambda: args)
    monkeypatch.setattr(pretrain, "_globals", lambda: loaded)
    assert pretrain.loaded_start(scheduler, 16) == (20, 20)
    args.global_batch_size = 32
    monkeypatch.setattr("spareline.integrations.megatron.run.Weights", Mock())
    monkeypatch.setattr("spareline.integrations.megatron.run.EarlyBuckets", Mock())
    MegatronRun(chunks, optimizer, scheduler, increment=32)
    assert [begin.call_args.kwargs[it] for it in ("start_step", "start_batch")] == [20, 10]
    args.global_batch_size = 48
    with pytest.raises(BadInputError, match="start_step=20, and shift the dataset by -640"):
        pretrain.loaded_start(scheduler, 48)


def test_an_option_of_megatrons_own_loop_is_refused_unless_the_script_obeys_it(built, monkeypatch):
    variables = SimpleNamespace(_GLOBAL_ARGS=SimpleNamespace(exit_interval=10, eval_iters=5))
    monkeypatch.setattr(pretrain, "_globals", lambda: variables)
    with pytest.raises(BadInputError, match="exit_interval is 10"):
        MegatronRun(*built[:2], handled_options=["eval_iters"])
    pretrain.check_options(["eval_iters", "exit_interval"])


def test_a_setting_that_cannot_be_honoured_is_refused_by_name(built, monkeypatch):
    (chunk,), optimizer, _ = built
    monkeypatch.setattr(chunk.config, "fp8", "hybrid")
    monkeypatch.setattr(chunk.config, "fp8_recipe", "tensorwise")
    for owner, name, value in [
        *((chunk.config, name, 2) for name in config._OF_MODEL),
        *((chunk.ddp_config, name, 2) for name in config._OF_DDP),
        *((optimizer.config, name, 2) for name in config._OF_OPTIMIZER),
        (chunk.config, "fp8_recipe", "delayed"),
        (chunk.config, "moe_router_load_balancing_type", ["aux_loss", "quantile_balancing"]),
        (chunk.config, "finalize_model_grads_func", None),
        (optimizer.config, "optimizer", "soap"),
        (optimizer.config, "muon_tp_mode", "layer_sharded"),
    ]:
        with monkeypatch.context() as patch, pytest.raises(BadInputError, match=f"{name} is "):
            patch.setattr(owner, name, value)
            MegatronRun(chunk, optimizer)


def test_a_fast_kernel_is_refused_only_without_native_process_groups(built, monkeypatch):
    (chunk,), _, _ = built
    for owner, name, value in [
        *((chunk.config, name, 2) for name in config._NATIVE),
        (chunk.config, "moe_token_dispatcher_type", "flex"),
        (chunk.ddp_config, "nccl_ub", True),
    ]:
        with monkeypatch.context() as patch:
            patch.setattr(owner, name, value)
            with pytest.raises(BadInputError, match=f"{name} needs native"):
                config.check_model([chunk])
            patch.setattr(replica_group, "_current", Mock(NativeGroup))
            config.check_model([chunk])


def test_a_graph_draws_from_generators_that_are_seeded_for_each_batch(built):
    random.initialize_rng_tracker(use_cudagraphable_rng=True, force_reset=True)
    seed_generators(1)
    with torch.cuda.graph(graph := torch.cuda.CUDAGraph()), random.get_cuda_rng_tracker().fork():
        noise = torch.rand(4, device="cuda")
    draws = []
    for seed in 2, 3, 2:
        seed_generators(seed)
        graph.replay()
        draws.append(noise.tolist())
    random.initialize_rng_tracker(force_reset=True)
    assert draws[0] == draws[2] != draws[1]


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("calculate_per_token_loss", False),
        ("hidden_dropout", 0.1),
        ("attention_dropout", 0.1),
        ("moe_input_jitter_eps", 0.1),
        ("virtual_pipeline_model_parallel_size", 2),
    ],
)
def test_a_setting_that_cannot_be_balanced_is_refused(built, monkeypatch, tmp_path, name, value):
    monkeypatch.setenv("SPARELINE_DIR", str(tmp_path))
    monkeypatch.setattr("spareline.Part.declare", lambda *_: None)  # There is no group to repair.
    (chunk,), optimizer, _ = built
    run = MegatronRun(chunk, optimizer)
    group = SimpleNamespace(slot=SimpleNamespace(is_balanced=True))
    settings = {"calculate_per_token_loss": True, "microbatch_group_size_per_vp_stage": 4}
    vars(chunk.config).update(settings | {name: value})
    with monkeypatch.context() as patch, pytest.raises(BadInputError, match=f"but {name} is "):
        patch.setattr("spareline.parallel.replica_group.current", lambda: group)
        run.train(print, Stream(lambda _: (), microbatches=4, together=2))


def test_a_change_of_main_grad_must_be_declared(built, monkeypatch, tmp_path):
    monkeypatch.setenv("SPARELINE_DIR", str(tmp_path))
    monkeypatch.setattr("spareline.Part.declare", lambda *_: None)  # There is no group to repair.
    chunks, optimizer, _ = built
    run, gradient = MegatronRun(chunks, optimizer), next(chunks[0].parameters()).main_grad
    with pytest.raises(BadInputError, match="without a training pass"):
        run.step()
    run.forward_backward(**recipe.schedule_arguments(recipe.microbatches(0, 0), chunks))
    for _ in range(2):
        with run.scaling_gradients():
            gradient.mul_(2)
    gradient.clamp_(-1, 1)
    with pytest.raises(BadInputError, match="the loop changes `main_grad`"):
        run.step()


def test_new_settings_give_the_first_update_the_new_schedules_rate(built, monkeypatch, tmp_path):
    monkeypatch.setenv("SPARELINE_DIR", str(tmp_path))
    monkeypatch.setattr("spareline.Part.declare", lambda *_: None)  # There is no group to repair.
    chunks, optimizer, scheduler = built
    trainer = MegatronRun(chunks, optimizer, scheduler, increment=1)._trainer
    trainer.record_setup([])
    scheduler.step(steps := scheduler.lr_warmup_steps + 2)
    group, new = optimizer.param_groups[0], deepcopy(trainer.state.settings)
    before = group["lr"]
    new.initial["spareline.megatron_scheduler"]["dict"]["lr_decay_steps"] = steps + 1
    trainer.update.change_settings(new, steps)
    assert scheduler.num_steps == steps
    assert group["lr"] == scheduler.get_lr(group) < before


@pytest.fixture
def alone(monkeypatch, tmp_path):
    monkeypatch.setenv("SPARELINE_DIR", str(tmp_path))
    monkeypatch.setattr("spareline.Part.declare", lambda *_: None)  # There is no group to repair.


def test_the_passes_of_a_step_add_up_but_not_those_of_an_earlier_try(built, alone):
    chunks, optimizer, _ = built
    run, gradient = MegatronRun(chunks, optimizer), next(chunks[0].parameters()).main_grad

    def train() -> torch.Tensor:
        run.forward_backward(**recipe.schedule_arguments(recipe.microbatches(0, 0), chunks))
        return gradient.clone()

    once = train()
    torch.testing.assert_close(train(), 2 * once)
    run._trainer.begin_pass()
    torch.testing.assert_close(train(), once)
    run._trainer.clear()


@pytest.mark.parametrize("built", [["--zero"]], indirect=True)
def test_a_share_of_any_length_gathers_the_weights_once(built, alone, monkeypatch):
    def validate(batches: int, _: int) -> dict:
        for tokens in [recipe.microbatches(0, 0)] * batches:
            run.forward_backward(forward_only=True, **recipe.schedule_arguments(tokens, chunks))
        return {}

    (chunks, optimizer, _), planned, gathered = built, [], []
    monkeypatch.setattr("spareline.Run.evaluate", lambda _, it, *a, **k: planned.append(it))
    monkeypatch.setattr(chunks[0], "start_param_sync", lambda **_: gathered.append(length))
    (run := MegatronRun(chunks, optimizer)).evaluate(validate, every=1)
    for length in range(3):
        planned[0](length, 3)
    assert gathered == [0, 1, 2]


@pytest.mark.parametrize("built", [["--experts=4"]], indirect=True)
def test_a_router_in_eval_mode_keeps_its_bias(built, alone):
    chunks, optimizer, _ = built
    run = MegatronRun(chunks, optimizer)
    frozen, trained = (it.mlp.router for it in chunks[0].module.decoder.layers)
    frozen.eval()
    run.forward_backward(**recipe.schedule_arguments(recipe.microbatches(0, 0), chunks))
    run._experts.update(SimpleNamespace(stats=run._counted[1]))
    assert trained.expert_bias.any() and not frozen.expert_bias.any()


@pytest.fixture
def global_aux_loss(monkeypatch):
    def model_config(build=recipe.TransformerConfig, **settings):
        balancing = {"moe_router_load_balancing_type": "global_aux_loss", "moe_aux_loss_coeff": 1.0}
        return build(**settings | balancing)

    monkeypatch.setattr(recipe, "TransformerConfig", model_config)
    monkeypatch.setenv("SPARELINE_GROUPS", "2")


@pytest.mark.parametrize("built", [["--experts=4"]], indirect=True)
def test_loads_of_one_group_must_be_chosen_by_name(global_aux_loss, built):
    with pytest.raises(BadInputError, match=r"(?s)global_aux_loss.*count_experts_per_group=True"):
        MegatronRun(*built[:2])


@pytest.fixture
def shared_experts(monkeypatch):
    shared = {"moe_shared_expert_intermediate_size": 32, "moe_shared_expert_overlap": True}
    monkeypatch.setattr(recipe, "TransformerConfig", partial(recipe.TransformerConfig, **shared))


@pytest.mark.parametrize("built", [["--experts=4"]], indirect=True)
def test_a_pass_that_is_cut_short_in_the_experts_leaves_no_trace(shared_experts, built, alone):
    chunks, optimizer, _ = built
    run, experts = MegatronRun(chunks, optimizer), chunks[0].module.decoder.layers[0].mlp.experts

    def train() -> list[torch.Tensor]:
        run._forget_passes()
        run.forward_backward(**recipe.schedule_arguments(recipe.microbatches(0, 0), chunks))
        return [it.main_grad.clone() for it in chunks[0].parameters()]

    expected = train()
    with experts.register_forward_hook(lambda *_: 1 / 0), pytest.raises(ZeroDivisionError):
        train()
    torch.testing.assert_close(train(), expected)


def test_the_length_of_a_wsd_decay_is_a_setting(built, alone):
    chunks, optimizer, scheduler = built
    vars(scheduler).update(lr_decay_style="WSD", lr_wsd_decay_style="linear", wsd_decay_steps=2)
    trainer = MegatronRun(chunks, optimizer, scheduler, increment=1)._trainer
    trainer.record_setup([])
    scheduler.step(steps := scheduler.lr_decay_steps - 3)
    group, old = optimizer.param_groups[0], trainer.state.settings
    before = group["lr"]
    longer = [
        (k, it.replace('wsd_decay_steps": 2', 'wsd_decay_steps": 6')) for k, it in old.encode()
    ]
    trainer.update.change_settings(Settings.decode(1, longer), steps)
    assert group["lr"] == scheduler.get_lr(group) < before
    trainer.state.follow(old)
    assert scheduler.get_lr(group) == before


def test_a_step_has_the_increment_and_the_first_rate_of_its_own_settings(built, alone):
    chunks, optimizer, scheduler = built
    trainer = MegatronRun(chunks, optimizer, scheduler, increment=3)._trainer
    trainer.record_setup([])
    edit = '0.0001, "increment": 3', '0.0, "increment": 1'
    own = trainer.state.settings
    earlier = Settings.decode(0, [(name, it.replace(*edit)) for name, it in own.encode()])
    for version, expected in (earlier, (0.0, 1)), (own, (1e-4, 4)):
        trainer.state.follow(version)
        trainer.setup.on_step(None)
        assert (scheduler.init_lr, scheduler.num_steps) == expected


def test_wrong_arguments_are_refused(built):
    (chunk,), optimizer, scheduler = built
    with pytest.raises(BadInputError, match="the model is a GPTModel"):
        MegatronRun(chunk.module, optimizer)
    with pytest.raises(BadInputError, match="the optimizer is a AdamW"):
        MegatronRun(chunk, optimizer.optimizer)
    with pytest.raises(BadInputError, match="only one of `scheduler` and `increment`"):
        MegatronRun(chunk, optimizer, scheduler)
