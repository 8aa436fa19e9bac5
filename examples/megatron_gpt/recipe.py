"""A small Megatron-Core GPT with its optimizer and its data. It knows nothing of Spareline."""

import argparse
from functools import partial

import torch
from megatron.core import parallel_state
from megatron.core.distributed import (
    DistributedDataParallel,
    DistributedDataParallelConfig,
    finalize_model_grads,
)
from megatron.core.models.gpt import GPTModel
from megatron.core.models.gpt.gpt_layer_specs import get_gpt_layer_local_spec
from megatron.core.optimizer import OptimizerConfig, get_megatron_optimizer
from megatron.core.optimizer_param_scheduler import OptimizerParamScheduler
from megatron.core.tensor_parallel.random import model_parallel_cuda_manual_seed
from megatron.core.transformer import TransformerConfig
from megatron.core.transformer.module import Float16Module

LENGTH, MICROBATCH_SIZE, MICROBATCHES, VOCABULARY = 16, 2, 2, 128

parser = argparse.ArgumentParser()
parser.add_argument("--steps", type=int, default=100)
parser.add_argument("--width", type=int, default=32)
parser.add_argument("--layers", type=int, default=2)
parser.add_argument("--tp", type=int, default=1, help="the tensor-parallel size")
parser.add_argument("--pp", type=int, default=1, help="the pipeline-parallel size")
parser.add_argument("--ep", type=int, default=1, help="the expert-parallel size")
parser.add_argument("--chunks", type=int, help="of each rank, in an interleaved pipeline")
parser.add_argument("--experts", type=int, help="which a bias keeps in balance")
parser.add_argument("--dropout", type=float, default=0.0)
parser.add_argument("--norm", choices=["RMSNorm", "LayerNorm"], default="RMSNorm")
parser.add_argument("--bf16", action="store_true", help="with float32 masters")
parser.add_argument("--zero", action="store_true", help="use the distributed optimizer")
parser.add_argument("--overlap", action="store_true", help="reduce and gather during the passes")
parser.add_argument("--tied", action="store_true", help="the embedding is also the output layer")
parser.add_argument("--per-token", action="store_true", help="weigh all tokens of a step alike")


def build(args: argparse.Namespace):
    """This rank's chunks of the model, the optimizer and the scheduler."""
    parallel_state.initialize_model_parallel(
        args.tp, args.pp, args.chunks, expert_model_parallel_size=args.ep
    )
    seed = 100 * parallel_state.get_pipeline_model_parallel_rank()
    torch.manual_seed(seed)
    model_parallel_cuda_manual_seed(seed)
    dtype = torch.bfloat16 if args.bf16 else torch.float32
    config = TransformerConfig(
        num_layers=args.layers,
        hidden_size=args.width,
        num_attention_heads=4,
        normalization=args.norm,
        gated_linear_unit=True,
        activation_func=torch.nn.functional.silu,
        add_bias_linear=False,
        hidden_dropout=args.dropout,
        attention_dropout=args.dropout,
        bf16=args.bf16,
        params_dtype=dtype,
        pipeline_dtype=dtype,
        tensor_model_parallel_size=args.tp,
        pipeline_model_parallel_size=args.pp,
        virtual_pipeline_model_parallel_size=args.chunks,
        expert_model_parallel_size=args.ep,
        num_moe_experts=args.experts,
        moe_token_dispatcher_type="alltoall",
        moe_router_load_balancing_type="none",
        moe_router_score_function="sigmoid",
        moe_router_enable_expert_bias=bool(args.experts),
        calculate_per_token_loss=args.per_token,
        finalize_model_grads_func=finalize_model_grads,
    )
    zero = {
        "use_distributed_optimizer": args.zero,
        "overlap_param_gather": args.zero and args.overlap,
    }
    ddp_config = DistributedDataParallelConfig(
        grad_reduce_in_fp32=True,
        overlap_grad_reduce=args.overlap,
        bucket_size=8 * args.width**2,
        **zero,
    )
    stages = range(args.chunks) if args.chunks else [None]
    chunks = [DistributedDataParallel(config, ddp_config, gpt(args, config, it)) for it in stages]
    if args.overlap:
        config.no_sync_func = [it.no_sync for it in chunks] if args.chunks else chunks[0].no_sync
    optimizer = get_megatron_optimizer(
        OptimizerConfig(lr=1e-3, min_lr=1e-4, bf16=args.bf16, params_dtype=dtype, **zero), chunks
    )
    scheduler = OptimizerParamScheduler(
        optimizer,
        init_lr=1e-4,
        max_lr=1e-3,
        min_lr=1e-4,
        lr_warmup_steps=3,
        lr_decay_steps=100,
        lr_decay_style="cosine",
        start_wd=0.01,
        end_wd=0.1,
        wd_incr_steps=100,
        wd_incr_style="linear",
    )
    return chunks, optimizer, scheduler


def gpt(args: argparse.Namespace, config: TransformerConfig, stage: int | None) -> torch.nn.Module:
    model = GPTModel(
        config,
        get_gpt_layer_local_spec(num_experts=args.experts, normalization=args.norm),
        VOCABULARY,
        LENGTH,
        pre_process=parallel_state.is_pipeline_first_stage(ignore_virtual=False, vp_stage=stage),
        post_process=parallel_state.is_pipeline_last_stage(ignore_virtual=False, vp_stage=stage),
        share_embeddings_and_output_weights=args.tied,
        vp_stage=stage,
    ).cuda()
    return Float16Module(config, model) if args.bf16 else model


def microbatches(number: int, data_rank: int, count: int = MICROBATCHES) -> torch.Tensor:
    """Sequences that count in threes."""
    generator = torch.Generator().manual_seed(number * 1000 + data_rank)
    first = torch.randint(VOCABULARY, (count, MICROBATCH_SIZE, 1), generator=generator)
    return (first + 3 * torch.arange(LENGTH + 1)) % VOCABULARY


def forward_step(batches, model):
    tokens = next(batches).cuda()
    inputs, labels = tokens[:, :-1].contiguous(), tokens[:, 1:].contiguous()
    positions = torch.arange(LENGTH, device="cuda").expand_as(inputs)
    mask = torch.ones(1, 1, LENGTH, LENGTH, device="cuda").triu(1).bool()
    # The lowest tokens stand for padding.
    return model(inputs, positions, mask, labels=labels), partial(summed_loss, labels >= 16)


def summed_loss(is_counted: torch.Tensor, losses: torch.Tensor):
    total, tokens = (losses * is_counted).sum(), is_counted.sum().int()
    return total, tokens, {"sum": total.detach().clone(), "tokens": tokens}


def schedule_arguments(tokens: torch.Tensor, chunks: list) -> dict:
    return {
        "forward_step_func": forward_step,
        "data_iterator": [iter(tokens) for _ in chunks],
        "num_microbatches": len(tokens),
        "seq_length": LENGTH,
        "micro_batch_size": MICROBATCH_SIZE,
    }


def loss_of(args: argparse.Namespace, reports: list[dict]) -> torch.Tensor | None:
    """Only the last stage of a pipeline has one."""
    if not reports:
        return None
    if args.per_token:
        return sum(it["sum"] for it in reports)
    return sum(it["sum"] / it["tokens"] for it in reports) / len(reports)
