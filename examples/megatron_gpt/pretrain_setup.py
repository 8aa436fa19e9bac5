"""What Megatron's `pretrain()` does before its loop. It knows nothing of Spareline."""

from megatron.core.distributed import finalize_model_grads
from megatron.core.enums import ModelType
from megatron.core.process_groups_config import ProcessGroupCollection
from megatron.training import initialize_megatron
from megatron.training.argument_utils import gpt_config_from_args, pretrain_cfg_container_from_args
from megatron.training.arguments import parse_and_validate_args
from megatron.training.global_vars import set_run_config
from megatron.training.training import setup_model_and_optimizer


def set_up(**parsing):
    """The options, this rank's chunks of the model, the optimizer and the scheduler.

    With `--load`, they have the checkpoint's state.
    """
    args = parse_and_validate_args(**parsing)
    settings = pretrain_cfg_container_from_args(args, gpt_config_from_args(args))
    set_run_config(settings)
    initialize_megatron(training=True, skip_dependency_compilation=True)
    chunks, optimizer, scheduler = setup_model_and_optimizer(
        ModelType.encoder_or_decoder,
        cfg_container=settings,
        pg_collection=ProcessGroupCollection.use_mpu_process_groups(),
    )
    config = chunks[0].config
    config.finalize_model_grads_func = finalize_model_grads
    if args.overlap_grad_reduce:
        no_sync = [it.no_sync for it in chunks]
        config.no_sync_func = no_sync if len(chunks) > 1 else no_sync[0]
    return args, chunks, optimizer, scheduler
