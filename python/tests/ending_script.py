"""Trains for a few steps, by hand or with a trainer, and saves the model after the loop."""

import atexit
import os
import signal
import sys
import time
from pathlib import Path
from signal import signal as set_handler

import torch
from torch import Tensor, nn

import spareline
from strikes import begin_save, strike

out, kind, steps = Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])
if (out / f"broken.{os.environ['LOCAL_RANK']}").exists():
    raise RuntimeError("CUDA error: uncorrectable ECC error encountered")

flags = []
if kind == "handler":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
elif kind in ("flag", "earlier flag", "answered flag"):
    signal.signal(signal.SIGTERM, lambda *_: flags.append(True))
elif kind == "earlier warning":
    signal.signal(signal.SIGUSR1, lambda *_: flags.append(True))


@atexit.register
def linger() -> None:
    while (out / f"linger.{os.environ['LOCAL_RANK']}").exists():
        time.sleep(0.1)


def takes_over() -> bool:
    """From a lingering process. To repeat its `break` too would halt the run at once."""
    return (out / "linger.0").exists() and os.environ["LOCAL_RANK"] != "0"


def signal_once(number: int = signal.SIGTERM) -> None:
    if not (out / "signalled").exists():
        (out / "signalled").touch()
        signal.raise_signal(number)


def evaluate(run: spareline.Run) -> None:
    if run.is_main and run.current_step == steps:
        with run.evaluating():
            strike(out, "evaluation")


def by_hand() -> tuple[spareline.Run, nn.Module]:
    if kind == "fsdp":
        spareline.init_process_group("gloo")
    torch.manual_seed(0)
    model = nn.Linear(4, 2)
    if kind == "fsdp":
        from torch.distributed.fsdp import fully_shard

        fully_shard(model, mesh=torch.distributed.init_device_mesh("cpu", (2,)))
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))

    def step(x: Tensor) -> None:
        model(x).square().mean().backward()
        if run.step():
            evaluate(run)
            is_due = run.is_main and run.current_step == steps - 1
            if kind in ("earlier flag", "answered flag") and is_due:
                signal_once()
            if kind == "earlier warning" and run.is_main and run.current_step == steps:
                signal_once(signal.SIGUSR1)
            if kind == "answered flag" and flags:
                run.stop()
            if kind == "early" and run.current_step == steps:
                run.stop()
            if kind == "raise" and run.is_main and run.current_step == 5:
                with run.evaluating():
                    raise KeyError("my bug")
            if kind == "exit" and run.is_main and run.current_step == 5:
                sys.exit(0)

    if kind == "stream":
        stream = spareline.Stream(
            lambda it: (torch.ones(8, 4) / (1 + it.index) for _ in range(steps))
        )
        run.train(step, stream, epochs=1)
    elif kind == "workers":
        loader = torch.utils.data.DataLoader(torch.randn(64, 4), batch_size=8, num_workers=1)
        run.train(step, loader, steps=steps)
    elif kind == "break":
        batches = run.batches(lambda _: torch.randn(8, 4), steps=steps)
        while (batch := next(batches, None)) is not None:
            step(batch)
            if run.is_main and run.current_step == 5 and not takes_over():
                break
        linger()
    elif kind == "inner break":
        batches = run.batches(lambda _: torch.randn(8, 4), steps=steps)
        for _ in range(1):
            while (batch := next(batches, None)) is not None:
                step(batch)
                if run.is_main and run.current_step == 5 and not takes_over():
                    break
            linger()
    else:
        run.train(step, lambda _: torch.randn(8, 4), steps=None if kind == "early" else steps)
    return run, model


def with_hugging_face() -> tuple[spareline.Run, nn.Module]:
    import transformers

    import huggingface_script
    from spareline.integrations import huggingface

    class Evaluate(transformers.TrainerCallback):
        def on_step_end(self, *_, **__):
            evaluate(trainer.run)

    trainer = huggingface_script.build(huggingface, out / "trainer", [Evaluate()], max_steps=steps)
    trainer.train()
    return trainer.run, trainer.model


def with_lightning() -> tuple[spareline.Run, nn.Module]:
    import lightning.pytorch as pl

    from spareline.integrations.lightning import SparelineStrategy

    class Module(pl.LightningModule):
        def __init__(self) -> None:
            super().__init__()
            self.layer = nn.Linear(4, 2)

        def training_step(self, x: Tensor) -> Tensor:
            return self.layer(x).square().mean()

        def on_train_batch_end(self, *_):
            evaluate(self.trainer.strategy.run)

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), lr=0.01)

    torch.manual_seed(0)
    model, strategy = Module(), SparelineStrategy()
    options = {"accelerator": "cpu", "logger": False, "enable_progress_bar": False}
    trainer = pl.Trainer(strategy=strategy, max_steps=steps, default_root_dir=out, **options)
    trainer.fit(model, torch.utils.data.DataLoader(torch.randn(64, 4), batch_size=4))
    return strategy.run, model


run, model = {"huggingface": with_hugging_face, "lightning": with_lightning}.get(kind, by_hand)()
if run.is_main:
    begin_save(out)
    (out / "model.pt").write_text("torn")
    strike(out, "in_save")
    if kind == "late handler":
        set_handler(signal.SIGTERM, lambda *_: os._exit(0))
    elif kind == "late flag":
        set_handler(signal.SIGUSR1, lambda *_: flags.append(True))
    if kind in ("flag", "late handler", "late flag"):
        signal_once(signal.SIGUSR1 if kind == "late flag" else signal.SIGTERM)
    if flags and kind != "answered flag":
        sys.exit(0)
    while (out / "slow").exists():
        time.sleep(0.1)
if run.is_main_group:
    weights = {k: v.full_tensor() if kind == "fsdp" else v for k, v in model.state_dict().items()}
    if run.is_main:
        torch.save(weights, out / "model.pt")
