"""The training loop's view of a run."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any, get_args

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils.data import DataLoader

from spareline._native import Done, Task
from spareline.connection import Connection, host_folder
from spareline.data.batch import BatchId, seed_everything
from spareline.data.loader import BatchLoader
from spareline.errors import refusal
from spareline.gradients.exchange import Exchange
from spareline.gradients.overlap import OverlappedGradients
from spareline.state.model import facts
from spareline.training.trainer import Setup, Trainer, Transport
from spareline.training.update import Commit

if TYPE_CHECKING:
    from spareline.parallel.crew import Crew

_WARMUP_BATCH = BatchId(group=0, batch=0, rank=0, groups=1, ranks=1, run_seed=0)


class Run:
    """Trains a model as one host of a Spareline run.

        run = spareline.Run(model, optimizer, state={"scheduler": scheduler}, clip_norm=1.0)
        for inputs, targets in run.batches(loader, steps=1000):
            loss = criterion(model(inputs), targets)
            loss.backward()
            run.step(loss)

    The loop's body only computes a gradient, and may run any number of times for one step. Waiting
    as a spare, resyncs, restores and updates all happen inside `batches` and `step`.

    Args:
        model: The same on every host, initial weights included.
        optimizer: One or several. They step only on a commit.
        state: Whatever else a new host needs: dicts, and objects with `state_dict` and
            `load_state_dict`. Learning-rate schedulers among them advance with each commit.
        clip_norm: The largest 2-norm of the gradient, once averaged over the groups.
        on_step: Changes `state` after each step. It runs on every host, in replays too.
        exchange: How gradients travel between groups: by Spareline's own connections, or over a
            torch.distributed backend.
        crew: For a model that is sharded with FSDP2.
        fast_cuda: Experimental, and **not yet run on a GPU**. Copies gradients to the host during
            the backward pass, and takes digests with a Triton kernel. A CPU model ignores it.
    """

    def __init__(
        self,
        model: nn.Module,
        optimizer: Optimizer | Sequence[Optimizer],
        *,
        state: Mapping[str, object] | None = None,
        clip_norm: float | None = None,
        on_step: Callable[[Commit], object] | None = None,
        exchange: Transport = "spareline",
        crew: "Crew | None" = None,
        fast_cuda: bool = False,
    ) -> None:
        if exchange not in get_args(Transport):
            raise refusal(f"exchange is {exchange!r}", f"choose one of {get_args(Transport)}")
        optimizers = [optimizer] if isinstance(optimizer, Optimizer) else list(optimizer)
        self._setup = Setup(
            model, optimizers, state or {}, clip_norm, on_step, exchange, crew, fast_cuda
        )
        self._trainer = Trainer(self._setup, host_folder())
        if exchange == "nccl" and self._trainer.state.device.type == "cpu":
            raise refusal(
                'exchange is "nccl", but the model is on the CPU',
                'move the model to a GPU, or choose "gloo"',
            )
        self._connection: Connection | None = None
        self._exchange: Exchange | None = None
        self._waiting: Task | None = None
        self._batch_id: BatchId | None = None
        self._started = False
        #: The group that this host last computed in. It can change after a fault.
        self.group: int | None = None

    @property
    def batch_id(self) -> BatchId:
        """What the loop's body is computing, until it calls `step`."""
        if self._batch_id is None:
            raise refusal(
                "no batch is being computed",
                "call run.step() once for each batch of run.batches(), after all backward passes",
            )
        return self._batch_id

    @property
    def is_warmup_pass(self) -> bool:
        """Whether this is the loop's first pass, which only warms the host up."""
        return self._batch_id is _WARMUP_BATCH

    def batches(
        self, source: DataLoader[Any] | Callable[[BatchId], Any], *, steps: int | None = None
    ) -> Iterator[Any]:
        """Yields each batch that this host must compute, with the random generators seeded.

        The loop ends when the run stops. The model then has the final weights; a host that lacks
        them, such as a spare, exits with status 0 instead.

        Args:
            source: A loader over a map-style dataset, or a function that gives the same batch
                whenever it is given the same batch_id.
            steps: The run stops cleanly after this step. With a `Crew`, tell that instead.
        """
        if self._started:
            raise refusal("batches() was called twice", "use one loop: it runs through all epochs")
        if steps is not None and self._setup.crew is not None:
            raise refusal("the crew has already joined the run", "pass steps to spareline.Crew")
        self._started = True
        loader = BatchLoader(source) if isinstance(source, DataLoader) else source
        try:
            # Compiling and autotuning happen now, while no other group waits for this one.
            yield from self._offer(loader, _WARMUP_BATCH)
            connection = self._join(loader, steps)
            while isinstance(task := self._serve(connection), Task.Compute):
                self._waiting, self.group = None, task.members.group
                if batch_id := self._trainer.begin(task):
                    yield from self._offer(loader, batch_id)
                else:
                    connection.host.answer(Done.Failed())
        finally:
            self._close()

    def step(self, loss: Tensor | float | None = None) -> Commit | None:
        """Hands in the gradient, and waits for the step to be committed and applied.

        Returns `None` if there is another batch to compute first, as in a replay.
        """
        batch_id, self._batch_id = self.batch_id, None
        if batch_id is _WARMUP_BATCH:
            self._trainer.finish_warmup_pass()
            return None
        assert self._connection is not None
        self._connection.host.answer(self._trainer.finish(loss))
        task = self._serve(self._connection, until_applied=True)
        return self._trainer.commit if isinstance(task, Task.Apply) else None

    def _offer(self, loader: Callable[[BatchId], Any], batch_id: BatchId) -> Iterator[Any]:
        if not isinstance(loader, BatchLoader):
            seed_everything(batch_id.seed_for("data"))
        batch = loader(batch_id)
        self._trainer.clear()
        seed_everything(batch_id.seed)
        self._batch_id = batch_id
        yield batch
        if self._batch_id is not None:
            raise refusal(
                "the loop went on to the next batch without calling run.step()",
                "call it once for each batch; to accumulate, split the batch inside the loop",
            )

    def _join(self, loader: object, steps: int | None) -> Connection:
        setup, trainer = self._setup, self._trainer
        own_exchange = setup.exchange != "spareline"
        if setup.crew is not None:
            connection, self._waiting = setup.crew.connection, setup.crew.seat
        else:
            shared = facts(setup.model) + trainer.facts()
            shared += loader.facts() if isinstance(loader, BatchLoader) else []
            connection = Connection(setup.model, shared, steps, rendezvous=own_exchange)
        if own_exchange:
            self._exchange = self._open_exchange(connection.host.cancelled)
        connection.host.serve_snapshots(trainer.state.view)
        self._connection = connection
        return connection

    def _open_exchange(self, cancelled: Callable[[], bool]) -> Exchange:
        gradients = self._trainer.gradients
        if self._setup.exchange == "gloo":
            return Exchange(gradients.layout, torch.device("cpu"), cancelled)
        mirror = gradients.mirror if isinstance(gradients, OverlappedGradients) else None
        return Exchange(gradients.layout, self._trainer.state.device, cancelled, mirror)

    def _serve(self, connection: Connection, *, until_applied: bool = False) -> Task:
        """Answers tasks up to one that is the loop's: `Compute` or `End`. That is kept waiting."""
        while True:
            task = self._waiting or connection.host.next_task()
            if isinstance(task, Task.End):
                self._leave_unless_final(task)
            if isinstance(task, Task.Compute | Task.End):
                self._waiting = task
                return task
            self._waiting = None
            connection.host.answer(self._answer(task))
            if until_applied and isinstance(task, Task.Apply) and task.whole:
                return task

    def _answer(self, task: Task) -> Done:
        if not isinstance(task, Task.Exchange):
            return self._trainer.serve(task)
        assert self._exchange is not None
        return self._exchange.add_up(task)

    def _leave_unless_final(self, end: Task.End) -> None:
        """The code after the loop would take stale weights for the result."""
        commit = self._trainer.commit
        if commit is None or commit.step != end.step:
            raise SystemExit(0)

    def _close(self) -> None:
        if self._connection is not None:
            self._connection.close()
        if self._exchange is not None:
            self._exchange.close(patience_s=1)
        if self._setup.crew is not None:
            self._setup.crew.group.finished = True
        self._trainer.close()
