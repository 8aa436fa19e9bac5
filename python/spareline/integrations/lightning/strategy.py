"""Lightning strategies whose data-parallel ranks are the replica groups of a Spareline run."""

import fcntl
import os
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from functools import partial
from typing import Any

import torch
import torch.distributed as dist
from lightning.pytorch.accelerators import CPUAccelerator, CUDAAccelerator
from lightning.pytorch.plugins.environments import TorchElasticEnvironment
from lightning.pytorch.strategies import ModelParallelStrategy, SingleDeviceStrategy, Strategy
from lightning.pytorch.trainer.states import TrainerFn
from lightning.pytorch.utilities import rank_zero_only
from lightning.pytorch.utilities.model_helpers import is_overridden
from torch import Tensor
from torch.utils.data import DataLoader, IterableDataset

from spareline import Run, init_process_group
from spareline._native import own_folder
from spareline.errors import refusal
from spareline.host.connection import host_folder
from spareline.integrations.batches import TrainingData
from spareline.integrations.files import sync
from spareline.integrations.first_weights import check_borrowers
from spareline.integrations.hooks import replaced, scripts_hooks
from spareline.integrations.lightning import logs
from spareline.integrations.lightning.folders import Folders
from spareline.integrations.lightning.gathering import caller_handles_one_device
from spareline.integrations.lightning.loop import Loop
from spareline.integrations.lightning.splits import around_splits_by_rank, draw_as_in_fit
from spareline.integrations.lightning.start_hooks import from_rank_zero, share_statistics
from spareline.integrations.lightning.support import (
    can_rename,
    check_trainer,
    exclude_metrics,
    in_foreground,
)
from spareline.integrations.start import Start
from spareline.parallel import replica_group
from spareline.world import known_groups

# The last ones run in the sanity check.
_SEE_FIRST_WEIGHTS = (
    "on_fit_start",
    "on_train_start",
    "on_sanity_check_start",
    "on_sanity_check_end",
    "on_validation_epoch_end",
    "on_validation_end",
)


class _ForAllGroups(int):
    """A limit that has been scaled."""


class _Strategy(Strategy):
    """What the two strategies share: it connects Lightning's extension points to the `Loop`."""

    _is_sharded = False
    #: Whether DDP would add a sampler, which shuffles even if the training loader does not.
    _shuffles = False
    _loop: Loop | None = None
    _data: TrainingData | None = None
    #: Whether this process logs and saves. `None` before the loop, when `_start` decides.
    _is_main: bool | None = None
    #: Whether the loop has ended, and has left the files to another group.
    _has_left = False
    _folders: Folders | None = None

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self._start = Start()
        self._preparing_data, self._first_weights = ExitStack(), ExitStack()
        #: The start hooks' distributed checkpoints. A new rank must repeat the collectives of its
        #: group's set-up, so one group cannot write them alone until it has its first batch.
        self._early_saves: list[tuple[str, Callable[[str], None]]] = []

    @property
    def run(self) -> Run:
        """The Spareline run, during `fit`. A slow hook needs its `evaluating()`."""
        if self._loop is None:
            raise refusal("training has not begun", "use `trainer.strategy.run` inside a hook")
        return self._loop.run

    @property
    def root_device(self) -> torch.device:
        if isinstance(self.accelerator, CUDAAccelerator):
            index = int(os.environ.get("LOCAL_RANK", "0")) % torch.cuda.device_count()
            return torch.device("cuda", index)
        if not isinstance(self.accelerator, CPUAccelerator | None):
            name = type(self.accelerator).__name__
            raise refusal(f"{name} is not supported", 'use accelerator="cuda" or "cpu"')
        return torch.device("cpu")

    @property
    def is_global_zero(self) -> bool:
        if self._is_main is not None:
            return self._is_main
        # Training may have begun without this process, and then its loggers must stop too.
        self._show_rank(is_main := self._group_rank() == 0 and self._start.is_main)
        return is_main

    def setup_environment(self) -> None:
        trainer = self._trainer
        if trainer.state.fn == TrainerFn.FITTING:
            if self._loop is not None:
                raise refusal("a process can call fit() only once", "start another run")
            check_trainer(trainer, is_sharded=self._is_sharded)
        super().setup_environment()
        draw_as_in_fit(is_fit=trainer.state.fn == TrainerFn.FITTING)
        if self._loop is None:
            self._start.elect(trainer.default_root_dir)
            self._folders = self._folders or Folders(trainer)
            self._folders.note_names()
            self._folders.share_versions(self._start)
            if self.is_global_zero:
                logs.reopen(trainer)
        self._show_rank(self.is_global_zero)
        if trainer.state.fn == TrainerFn.FITTING:
            vars(trainer.fit_loop)["run"] = partial(self._fit, trainer)

    def setup(self, trainer: Any) -> None:
        super().setup(trainer)
        module = trainer.lightning_module
        exclude_metrics(module)
        if trainer.state.fn == TrainerFn.FITTING:
            check_borrowers(module)
        hooks = scripts_hooks([module, *trainer.callbacks], *_SEE_FIRST_WEIGHTS)
        are_read = hooks or trainer.state.fn != TrainerFn.FITTING
        if are_read and self._loop is None and trainer.ckpt_path is None:
            self._first_weights.enter_context(self._start.hooks_with_first_weights(module))

    def teardown(self) -> None:
        """After an exception, the loggers have flushed by now."""
        self._first_weights.close()
        self._show_rank(self.is_global_zero)
        super().teardown()

    def barrier(self, *args: Any, **kwargs: Any) -> None:
        self._preparing_data.close()  # Lightning calls this right after `prepare_data`.
        if self._is_for_all_groups():
            note = self._start.next_note("barrier")
            if self._start.is_main:
                self._start.write(note, b"")
            else:
                self._start.await_note(note)
        super().barrier(*args, **kwargs)  # type: ignore[safe-super]

    def broadcast(self, obj: Any, src: int = 0) -> Any:
        if src == 0 and self._is_for_all_groups():
            obj = from_rank_zero(
                self._start, sys._getframe(1).f_code.co_qualname, obj, self.root_device
            )
        return super().broadcast(obj, src)  # type: ignore[safe-super]

    def reduce(self, tensor: Any, *args: Any, **kwargs: Any) -> Any:
        operation = kwargs.get("reduce_op", args[1] if len(args) > 1 else None)
        is_sum = str(getattr(operation, "name", operation)).lower() == "sum"
        is_scripts = not sys._getframe(1).f_globals.get("__name__", "").startswith("lightning.")
        has_part = self._loop is None and self._data is not None and self._data.has_given_part
        if is_sum and is_scripts and has_part:
            raise refusal(
                "a start hook sums over the training loader and the ranks, which covers one group",
                "go through the whole of `trainer.train_dataloader.dataset`, and reduce nothing",
            )
        return super().reduce(tensor, *args, **kwargs)  # type: ignore[safe-super]

    def _is_for_all_groups(self) -> bool:
        """Whether the script itself has called that collective, and before training."""
        caller = sys._getframe(2).f_globals.get("__name__", "")
        is_early = self._loop is None and self._start.folder is not None
        return is_early and self._group_rank() == 0 and not caller.startswith("lightning.")

    def process_dataloader(self, dataloader: object) -> object:
        trainer = self._trainer
        if not trainer.training:
            if isinstance(dataloader, TrainingData):  # Lightning's loops would find it empty.
                dataloader = dataloader.given
            self._scale_limit(dataloader)
            return dataloader
        if self._data is not None:
            raise refusal("there are several training loaders", "combine their datasets in one")
        accumulation, ranks = trainer.accumulate_grad_batches, self._data_parallel_ranks()
        self._data = TrainingData(
            dataloader,
            accumulation=accumulation,
            ranks=ranks,
            shuffle=self._shuffles,
            by_sampler=True,
        )
        return self._data

    def on_train_batch_start(self, batch: Any, batch_idx: int) -> None:
        assert self._loop is not None
        self._loop.on_batch_start()

    def post_backward(self, closure_loss: Tensor) -> None:
        assert self._loop is not None
        self._loop.on_backward(closure_loss)

    def optimizer_step(self, optimizer: Any, closure: Callable[[], Any], *_: Any, **__: Any) -> Any:
        assert self._loop is not None
        loss = closure()
        self._loop.hand_in_gradient()
        return loss

    def validation_step(self, *args: Any, **kwargs: Any) -> Any:
        loop = self._running_loop()
        with nullcontext() if loop is None else loop.validating_batch():
            output = super().validation_step(*args, **kwargs)
        if self._loop is None:
            self._show_rank(self.is_global_zero)
        return output

    def load_checkpoint(self, *args: Any, **kwargs: Any) -> dict[str, Any]:
        if self._trainer.state.fn == TrainerFn.FITTING:
            raise refusal(
                "fit(ckpt_path=...) is not supported: Spareline restores its own checkpoints",
                "starting the same run again resumes it; to begin a run from the weights in a "
                "Lightning checkpoint, use load_from_checkpoint",
            )
        return super().load_checkpoint(*args, **kwargs)

    def save_checkpoint(self, checkpoint: Any, filepath: Any, storage_options: Any = None) -> None:
        write = partial(super().save_checkpoint, checkpoint, storage_options=storage_options)
        directly = partial(self._save_outside_loop, str(filepath), write)
        with self._changing_files(directly) as (loop, renames):
            if loop is not None:
                loop.checkpoints.note_save(str(filepath))
                loop.records.save(str(filepath), write, in_place=not renames)

    def remove_checkpoint(self, filepath: Any) -> None:
        remove = partial(super().remove_checkpoint, filepath)
        with self._changing_files(remove) as (loop, renames):
            if loop is not None:
                loop.records.remove(str(filepath), None if renames else remove)

    def _scale_limit(self, loader: object) -> None:
        """Under DDP a number of batches is each rank's, if the ranks get different samples."""
        trainer = self._trainer
        name = "limit_test_batches" if trainer.testing else "limit_val_batches"
        limit = getattr(trainer, name)
        is_split = isinstance(loader, DataLoader) and not isinstance(
            loader.dataset, IterableDataset
        )
        connector = trainer._accelerator_connector
        is_split &= self._shuffles or connector.use_distributed_sampler
        if is_split and type(limit) is int and not (trainer.predicting or trainer.fast_dev_run):
            setattr(trainer, name, _ForAllGroups(limit * (known_groups() or 1)))

    def _save_outside_loop(self, path: str, write: Callable[[str], None]) -> None:
        is_distributed = getattr(self, "_save_distributed_checkpoint", False)
        is_early = self._loop is None or self._loop.run.is_warmup_pass
        if is_distributed and is_early and self._trainer.state.fn == TrainerFn.FITTING:
            self._early_saves.append((path, write))
            return
        with replaced(self, "_checkpoint_io", in_foreground(self.checkpoint_io)):
            write(path)
        if is_distributed or self.is_global_zero:
            sync(path)

    def _fit(self, trainer: Any) -> None:
        fit = trainer.fit_loop
        fit.setup_data()
        if fit.skip:
            return
        assert self._data is not None and self._folders is not None
        fit.reset()
        fit.on_run_start()
        self._first_weights.close()
        self._folders.note_names_from_hooks()
        # On SIGTERM Lightning would stop training. Spareline hands this host's slot to a spare.
        trainer._signal_connector.teardown()
        if self.is_global_zero:
            for logger in trainer.loggers:
                logger.save()
        if not self._is_sharded:
            share_statistics(trainer, self._start)
        self._set_main(False)
        self._start.let_main_join_first()
        parts = self._data, self._set_main, self._start, self._folders, self._early_saves
        self._loop = Loop(trainer, *parts, is_sharded=self._is_sharded)
        try:
            self._loop.train()
        except BaseException as error:
            self._has_left = not self._loop.records.is_in_charge_after(error)
            self._is_main = self._group_rank() == 0 and not self._has_left
            self._start.pass_on(self._is_main)
            raise
        fit.on_run_end()

    @contextmanager
    def _changing_files(
        self, outside_fit: Callable[[], None]
    ) -> Iterator[tuple[Loop | None, bool]]:
        """Yields the loop if its records must make the change, and whether they can rename."""
        loop = self._running_loop()
        if loop is None or not loop.may_save:
            if loop is None and not self._has_left:
                outside_fit()
            yield None, False
            return
        # The records must not name a file that a thread is still writing.
        io = in_foreground(self.checkpoint_io)
        with loop.run.evaluating(), replaced(self, "_checkpoint_io", io):
            yield loop, can_rename(io)

    def _running_loop(self) -> Loop | None:
        return self._loop if self._loop is not None and self._loop.is_running else None

    def _set_main(self, is_main: bool) -> None:
        self._is_main = is_main
        self._start.pass_on(is_main)
        self._show_rank(is_main)

    def _show_rank(self, is_main: bool) -> None:
        _set_logging_rank(0 if is_main else max(1, self._group_rank()))

    @property
    def _trainer(self) -> Any:
        assert self.lightning_module is not None
        return self.lightning_module.trainer

    def _group_rank(self) -> int:
        return 0

    def _data_parallel_ranks(self) -> int:
        return 1


class SparelineStrategy(_Strategy, SingleDeviceStrategy):
    """Takes the place of DDP. Each process is one replica group, and has the whole model.

    `fit` returns in only one process. In every other it raises `spareline.RunExit`.
    """

    strategy_name = "spareline"
    #: Without this, Lightning would drop `sync_dist` from each call of `self.log`.
    is_distributed = True
    _is_splitting_data = False

    def __init__(self) -> None:
        super().__init__()
        self._show_rank(self.is_global_zero)

    def setup_environment(self) -> None:
        super().setup_environment()
        # Spareline deals out the training data itself, and each group evaluates on all the rest.
        connector = self._trainer._accelerator_connector
        self._shuffles |= connector.use_distributed_sampler
        connector.use_distributed_sampler = False
        around_splits_by_rank(self._trainer, self._as_only_rank)
        owners = self.lightning_module, self._trainer.datamodule
        if any(is_overridden("prepare_data", each) for each in owners if each is not None):
            # Any process may be the first on its machine, so all call `prepare_data`, in turn.
            folder = own_folder(host_folder().parent)
            lock = self._preparing_data.enter_context((folder / "prepare_data.lock").open("a"))
            fcntl.flock(lock, fcntl.LOCK_EX)

    def all_gather(self, tensor: Tensor, group: Any = None, sync_grads: bool = False) -> Tensor:
        """As under DDP with one rank. `SingleDeviceStrategy` would add no dimension."""
        if caller_handles_one_device():
            return tensor
        return torch.stack([tensor if sync_grads else tensor.detach()])

    def _show_rank(self, is_main: bool) -> None:
        super()._show_rank(is_main)
        self.global_rank = 0 if is_main or self._is_splitting_data else 1

    @contextmanager
    def _as_only_rank(self) -> Iterator[None]:
        """A rank of 1 keeps a process from logging, but has no data in a world of one."""
        try:
            with replaced(self, "_is_splitting_data", True):
                self.global_rank = 0
                yield
        finally:
            self.global_rank = 0 if self.is_global_zero else 1


class SparelineModelParallelStrategy(_Strategy, ModelParallelStrategy):
    """Takes the place of `ModelParallelStrategy`. Each replica group has a device mesh of its own.

    By default all hosts of a group are data-parallel ranks, for `fully_shard` in `configure_model`.
    `fit` returns only in the main group. In every other process it raises `spareline.RunExit`.
    """

    _is_sharded = True

    def __init__(self, data_parallel_size: Any = "auto", tensor_parallel_size: Any = 1, **kw: Any):
        super().__init__(data_parallel_size, tensor_parallel_size, **kw)
        self.cluster_environment = _GroupEnvironment()
        self._show_rank(self.is_global_zero)

    def _setup_distributed(self) -> None:
        if replica_group.current() is None:
            device = self.root_device if self.root_device.type == "cuda" else None
            backend = self._process_group_backend or (None if device else "gloo")
            init_process_group(backend, timeout=self._timeout, device_id=device)
        if self._data_parallel_size == "auto" and self._tensor_parallel_size != "auto":
            self._data_parallel_size = self.world_size // self._tensor_parallel_size

    @property
    def num_processes(self) -> int:
        return self.world_size

    def optimizer_state(self, optimizer: Any) -> dict[str, Any]:
        """PyTorch would step an optimizer that has no state, which only a commit may do."""
        if self._running_loop() is None:
            return super().optimizer_state(optimizer)
        with replaced(getattr(optimizer, "_optimizer", optimizer), "step", lambda **_: None):
            return super().optimizer_state(optimizer)

    def set_world_ranks(self) -> None:
        """The run decides this host's rank, when it gives it a slot."""

    def _group_rank(self) -> int:
        return self.global_rank

    def _data_parallel_ranks(self) -> int:
        return self.device_mesh["data_parallel"].size()


class _GroupEnvironment(TorchElasticEnvironment):
    """Presents a replica group as one machine whose processes have been started already."""

    def world_size(self) -> int:
        return dist.get_world_size() if dist.is_initialized() else 1

    def global_rank(self) -> int:
        return dist.get_rank() if dist.is_initialized() else 0

    def local_rank(self) -> int:
        return self.global_rank()

    def node_rank(self) -> int:
        return 0


def _set_logging_rank(rank: int) -> None:
    """Lightning's loggers write only where this is 0."""
    vars(rank_zero_only)["rank"] = rank
