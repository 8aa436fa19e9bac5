"""The recipe of examples/megatron_gpt: under Spareline, as plain Megatron, or from an export.

megatron_script.py OUT spareline|plain|export [the recipe's options]
"""

import json
import os
import sys
from collections.abc import Iterator
from functools import partial
from itertools import count
from pathlib import Path
from signal import SIGKILL, raise_signal

import megatron_backports  # noqa: F401

# isort: split
import torch
import torch.distributed as dist
from megatron.core import parallel_state
from megatron.core.optimizer.layer_wise_optimizer import configure_ddp_for_layer_wise_optimizer
from megatron.core.pipeline_parallel import get_forward_backward_func
from megatron.core.tensor_parallel.random import (
    initialize_rng_tracker,
    model_parallel_cuda_manual_seed,
)
from megatron.core.timers import Timers
from megatron.core.utils import unwrap_model
from safetensors.torch import load_file

import graphs_script
import spareline
from spareline.gradients.rounds import Round
from spareline.integrations.megatron import MegatronRun

sys.path.append(str(Path(__file__).parents[2] / "examples/megatron_gpt"))
import recipe

GROUPS = 2


def record(name: str, **values: object) -> None:
    with open(out / f"{mode}-{name}.jsonl", "a") as file:
        file.write(json.dumps(values) + "\n")


def evaluate(schedule) -> None:
    with torch.no_grad():
        for chunk in chunks:
            chunk.eval()
        arguments = recipe.schedule_arguments(recipe.microbatches(0, 0), chunks)
        if reports := schedule(**arguments, forward_only=True):
            record("evaluations", loss=float(sum(it["sum"] for it in reports)))
        for chunk in chunks:
            chunk.train()


def save(name: str) -> None:
    ranks = (
        parallel_state.get_tensor_model_parallel_rank(),
        parallel_state.get_pipeline_model_parallel_rank(),
        parallel_state.get_expert_model_parallel_rank(),
    )
    saved = torch.nn.ModuleList(map(unwrap_model, chunks)).state_dict().items()
    tensors = {f"{ranks}{key}": it.float().cpu() for key, it in saved if it is not None}
    if parallel_state.get_expert_data_parallel_rank() == 0:
        torch.save(tensors, out / f"{name}-{ranks}.pt")


def plain_schedule(**arguments):
    return get_forward_backward_func()(model=chunks, **arguments)


def train_plainly() -> None:
    rank = parallel_state.get_data_parallel_rank()
    ranks = parallel_state.get_data_parallel_world_size() // GROUPS
    save("initial")
    for step, number in enumerate(json.loads((out / "batches.json").read_text()), 1):
        batch = spareline.BatchId(rank // ranks, number, rank % ranks, GROUPS, ranks, 0)
        stream = parallel_state.get_pipeline_model_parallel_rank() or ""
        model_parallel_cuda_manual_seed(batch.seed_for(f"compute{stream}") % 2**62)
        optimizer.zero_grad()
        for chunk in chunks:
            chunk.zero_grad_buffer()
        plain_schedule(**recipe.schedule_arguments(recipe.microbatches(number, rank), chunks))
        record("steps", step=step, norm=float(optimizer.step()[1]))
        scheduler.step(1)
    for chunk in chunks if args.zero else ():
        chunk.start_param_sync(force_sync=True)
    save(mode)
    evaluate(plain_schedule)


def train_with_spareline() -> None:
    run = MegatronRun(chunks, optimizer, scheduler, increment=1, count_experts_per_group=True)
    record("starts", rank=dist.get_rank())

    def strike(_: torch.Tensor) -> None:
        order = out / f"kill-{run.current_step}-{run.group}-{dist.get_rank()}"
        if not run.is_warmup_pass and order.exists():
            order.unlink()
            raise_signal(SIGKILL)

    def train_step(tokens: list[torch.Tensor]) -> None:
        if not run.is_warmup_pass:
            record("batches", step=run.current_step, batch=run.batch_id.batch)
        reports = []
        for part in [tokens[:1], tokens[1:]] if args.split else [tokens]:
            reports += run.forward_backward(**recipe.schedule_arguments(part, chunks))
        if commit := run.step(recipe.loss_of(args, reports)):
            record("steps", step=commit.step, norm=commit.grad_norm, loss=commit.loss)

    def load(batch: spareline.BatchId) -> spareline.Microbatches:
        rank = batch.group * batch.ranks + batch.rank
        return spareline.Microbatches(recipe.microbatches(batch.batch, rank))

    def read(shard: spareline.StreamShard) -> Iterator[torch.Tensor]:
        return (it for number in count() for it in recipe.microbatches(number, shard.index))

    def send(round, index, offers, *, is_guess, send=Round.send) -> None:
        record("sends", key=[run.current_step, run.group, dist.get_rank(), index], early=is_guess)
        send(round, index, offers, is_guess=is_guess)

    if args.width > 32:  # Only then has the gradient several buckets.
        Round.send = send
    next(chunks[0].parameters()).register_hook(strike)
    source = spareline.Stream(read, microbatches=2, together=2) if args.stream else load
    run.train(train_step, source, steps=args.steps)
    if run.is_main_group:
        save(mode)
        evaluate(run.forward_backward)


def build_with_rarer_settings():
    """A frozen weight, an auxiliary loss, timers, and collectives that the schedule launches."""

    def gpt(*arguments, build=recipe.gpt):
        model = build(*arguments)
        unwrap_model(model).decoder.layers[0].self_attention.linear_proj.requires_grad_(False)
        return model

    def model_config(build=recipe.TransformerConfig, **settings):
        balancing = {"moe_router_load_balancing_type": "aux_loss", "moe_aux_loss_coeff": 0.01}
        return build(**settings | balancing, timers=Timers(2, "max"))

    recipe.gpt, recipe.TransformerConfig = gpt, model_config
    chunks, optimizer, scheduler = recipe.build(args)
    if args.chunks:
        chunks[0].ddp_config.align_param_gather = True
        chunks[0].config.grad_sync_func = [it.start_grad_sync for it in chunks]
        chunks[0].config.param_sync_func = [it.start_param_sync for it in chunks]
    return chunks, optimizer, scheduler


def use_graphs(kind: str) -> None:
    """The plain run has none, and so shows that they change nothing."""

    def model_config(build=recipe.TransformerConfig, **settings):
        return build(**settings | {"cuda_graph_impl": kind})

    def schedule_arguments(tokens, chunks, build=recipe.schedule_arguments):
        # Megatron copies only the tensors of a dict into a graph's inputs.
        batches = [({"tokens": each} for each in tokens) for _ in chunks]
        return build(tokens, chunks) | {"data_iterator": batches}

    def forward_step(batches, model, step=recipe.forward_step):
        return step(iter([next(batches)["tokens"]]), model)

    def replay(graph, replay=torch.cuda.CUDAGraph.replay) -> None:
        record("replays")
        replay(graph)

    initialize_rng_tracker(use_cudagraphable_rng=True)
    recipe.TransformerConfig, torch.cuda.CUDAGraph.replay = model_config, replay
    recipe.schedule_arguments, recipe.forward_step = schedule_arguments, forward_step


def use_muon() -> None:
    """With `--zero`, each data-parallel rank updates whole matrices."""

    def wrap(config, ddp_config, model, wrap=recipe.DistributedDataParallel):
        layout_of = configure_ddp_for_layer_wise_optimizer(
            [model], ddp_config, use_layer_wise_distributed_optimizer=args.zero
        )
        trained, size = [*model.parameters()], parallel_state.get_data_parallel_world_size()
        layout = layout_of and layout_of(trained, ddp_config.bucket_size, size, ddp_config)
        return wrap(config, ddp_config, model, full_param_layout=layout)

    muon = {"optimizer": "muon", "muon_fp32_matmul_prec": "highest"}
    recipe.OptimizerConfig = partial(recipe.OptimizerConfig, **muon)
    recipe.DistributedDataParallel = wrap


def use_global_aux_loss() -> None:
    """With `same`, all groups have one batch, so that each group's loads are those of the run."""

    def model_config(build=recipe.TransformerConfig, **settings):
        balancing = {"moe_router_load_balancing_type": "global_aux_loss", "moe_aux_loss_coeff": 1.0}
        return build(**settings | balancing)

    def microbatches(number: int, rank: int, usual=recipe.microbatches):
        ranks = parallel_state.get_data_parallel_world_size() // (GROUPS if mode == "plain" else 1)
        return usual(number, rank % ranks)

    recipe.TransformerConfig = model_config
    if args.global_loss == "same":
        recipe.microbatches = microbatches
        spareline.skip_checks("same-data")


if __name__ == "__main__":
    recipe.parser.add_argument("--muon", action="store_true")
    recipe.parser.add_argument("--global-loss", choices=["same", "own"])
    recipe.parser.add_argument("--graphs", help="a cuda_graph_impl")
    recipe.parser.add_argument("--update-graph", action="store_true")
    recipe.parser.add_argument("--rarer", action="store_true")
    recipe.parser.add_argument("--split", action="store_true", help="two schedules in a step")
    recipe.parser.add_argument("--stream", action="store_true")
    out, mode, args = Path(sys.argv[1]), sys.argv[2], recipe.parser.parse_args(sys.argv[3:])
    torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
    if args.graphs and mode == "spareline":
        use_graphs(args.graphs)
    (spareline if mode == "spareline" else dist).init_process_group("nccl")
    if args.update_graph and mode == "spareline":
        graphs_script.count_updates_from_graphs(out)
        recipe.OptimizerConfig = partial(recipe.OptimizerConfig, optimizer_cuda_graph=True)
    if args.muon:
        use_muon()
    if args.global_loss:
        use_global_aux_loss()
    chunks, optimizer, scheduler = build_with_rarer_settings() if args.rarer else recipe.build(args)
    if args.update_graph:  # No graph can follow a schedule of the weight decay.
        scheduler.start_wd = scheduler.end_wd
        scheduler.step(0)
    if mode == "spareline":
        train_with_spareline()
    elif mode == "plain":
        train_plainly()
        dist.destroy_process_group()
    else:
        unwrap_model(chunks[0]).load_state_dict(load_file(out / "export.safetensors"))
        evaluate(plain_schedule)
        dist.destroy_process_group()
