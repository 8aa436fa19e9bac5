"""Makes Megatron's own checkpoint from an export of pretrain.py's run. It runs without Spareline.

spareline checkpoint export all.safetensors --config runs/pretrain/run.toml --optimizer
torchrun --nproc-per-node 2 examples/megatron_gpt/move_out.py --export all.safetensors \
    --save checkpoints --save-interval 1000 $(cat examples/megatron_gpt/pretrain.options)
"""

from megatron.training.checkpointing import save_checkpoint
from pretrain_setup import set_up

from spareline.integrations.megatron import load_export


def add_options(parser):
    parser.add_argument("--export", required=True)
    parser.add_argument("--accept-repeats", type=int, default=0, metavar="SAMPLES")
    return parser


args, chunks, optimizer, scheduler = set_up(extra_args_provider=add_options)
step, _ = load_export(args.export, chunks, optimizer, scheduler, accept_repeats=args.accept_repeats)
save_checkpoint(step, chunks, optimizer, scheduler, 0)
