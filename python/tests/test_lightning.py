"""Lightning must give under Spareline's strategies what it gives alone on the same samples."""

import csv
import inspect
import re
import time
from contextlib import nullcontext
from pathlib import Path
from signal import SIGKILL

import lightning.pytorch as pl
import pytest
import torch
from lightning.pytorch import callbacks
from lightning.pytorch.utilities import rank_zero_only
from torch.utils.data import DataLoader, IterableDataset

import lightning_script as script
import spareline
import trainer_faults
from cluster import Cluster
from spareline.integrations import at_commit
from spareline.integrations.lightning import SparelineStrategy

pytestmark = pytest.mark.filterwarnings("ignore:::lightning")


@pytest.fixture
def stub(monkeypatch, tmp_path):
    yield trainer_faults.use_stub(monkeypatch, tmp_path)
    rank_zero_only.rank = 0


def curves(out: Path, *keys: str) -> dict:
    (file,) = out.glob("lightning_logs/*/metrics.csv")
    with file.open() as text:
        rows = list(csv.DictReader(text))
    return {(int(row["step"]), key): float(row[key]) for row in rows for key in keys if row[key]}


def best_checkpoints(out: Path) -> list[str]:
    return sorted(file.name for file in out.glob("lightning_logs/*/checkpoints/*"))


def check(cluster: Cluster, extra: list, groups: int, ranks: int = 1, *, logs: bool = True) -> dict:
    """Compares with plain Lightning in one process, which takes the same micro-batches."""
    size, accumulation = script.BATCH_SIZE, script.ACCUMULATION
    steps = trainer_faults.global_batches(
        cluster, size * accumulation, script.SAMPLES, groups, ranks
    )
    batches = iter(
        [index for place, index in enumerate(step) if place // size % accumulation == part]
        for step in steps
        for part in range(accumulation)
    )

    class Epoch:
        def __len__(self) -> int:
            return script.SAMPLES // (size * groups * ranks)

        def __iter__(self):
            return (batch for _, batch in zip(range(len(self)), batches, strict=False))

    class Stop(pl.Callback):
        def on_train_batch_end(self, trainer, *_):
            trainer.should_stop = trainer.global_step == len(steps)

    model = script.Classifier()
    plain = script.build("auto", cluster.out / "plain", [*extra, Stop()])
    script.fit(plain, model, DataLoader(script.points(), batch_sampler=Epoch()))
    plain.save_checkpoint(cluster.out / "plain.ckpt")

    ours, theirs = (torch.load(cluster.out / name) for name in ("final.ckpt", "plain.ckpt"))
    assert (ours["global_step"], ours["epoch"]) == (theirs["global_step"], theirs["epoch"])
    raw = [torch.load(cluster.out / name / "raw.pt") for name in ("ours", "plain")]
    for first, second in raw, (ours["state_dict"], theirs["state_dict"]):
        torch.testing.assert_close(dict(first), dict(second), atol=1e-5, rtol=0)
    if not logs:
        return raw[0]
    keys = "train_loss", "val_loss", "epoch"
    found, expected = curves(cluster.out / "ours", *keys), curves(cluster.out / "plain", *keys)
    # A process that is killed may take the log of one step with it.
    assert len({step for step, _ in expected.keys() - found.keys()}) <= 2
    assert found == pytest.approx({key: expected[key] for key in found}, rel=1e-3, abs=1e-5)
    return raw[0]


def test_a_kill_and_a_blackout(cluster: Cluster):
    options, command = "--groups 3 --spares 1 --checkpoint-every 20", [script.__file__, cluster.out]
    trainer_faults.kill_and_black_out(cluster, options, command, groups=3)
    final = check(cluster, [callbacks.EMAWeightAveraging(decay=0.9)], groups=3)
    trainer_faults.assert_replicas_equal(cluster, final, count=3)


@pytest.mark.parametrize("go_back", [trainer_faults.rewind, trainer_faults.roll_back])
def test_a_rewind_or_a_rollback(cluster: Cluster, go_back):
    (cluster.out / "died").touch()
    go_back(cluster, [script.__file__, cluster.out])
    # The logs keep the rows of the abandoned steps.
    check(cluster, [callbacks.EMAWeightAveraging(decay=0.9)], groups=2, logs=False)


def test_fsdp2_through_a_kill(cluster: Cluster):
    cluster.launch("--groups 2 --hosts-per-group 2 --spares 1", script.__file__, cluster.out, "yes")
    cluster.train(groups=2, steps=8)
    cluster.send(SIGKILL, cluster.holder(0, rank=0))
    cluster.until("a spare had resynced", lambda: cluster.events("resynced"))
    cluster.train(groups=2, steps=8)
    trainer_faults.finish(cluster, groups=2)
    check(cluster, [], groups=2, ranks=2)


class Hooked(script.Classifier):
    """Changes itself in each of the ways that a host that joins later can follow."""

    scale = 1.0

    def training_step(self, batch, batch_idx):
        return super().training_step(batch, batch_idx) * self.scale * (1 + batch_idx % 3)

    def on_train_epoch_start(self):
        self.scale *= 0.9
        if self.current_epoch == 1:
            self.layers[0].requires_grad_(False).eval()

    def on_before_optimizer_step(self, optimizer):
        self.log("norm", self.layers[2].weight.grad.norm())

    @at_commit
    def on_train_batch_end(self, outputs, batch, batch_idx):
        if batch_idx % script.ACCUMULATION == script.ACCUMULATION - 1:
            self.layers[2].weight.data.clamp_(-0.3, 0.3)


class Counting(script.Classifier):
    """Keeps all sorts of values for its logs, and freezes a layer after a backward pass."""

    def setup(self, stage):
        self.outputs, self.lowest = [], 9.0

    def training_step(self, batch, batch_idx):
        loss = super().training_step(batch, batch_idx)
        self.outputs.append(loss.detach())
        self.lowest = min(self.lowest, loss.item())
        self.log_dict({"lowest": self.lowest, "mean": torch.stack(self.outputs).mean()})
        return loss

    def on_after_backward(self):
        if self.global_step == 10:
            self.layers[0].requires_grad_(False)

    def on_train_epoch_end(self):
        self.outputs.clear()


class Throughput(pl.Callback):
    samples, began = 0, 0.0

    def on_train_batch_start(self, trainer, module, batch, batch_idx):
        self.samples += len(batch[0])
        self.began = self.began or time.time()
        if self.samples % 64 == 0:
            module.log("speed", self.samples / (1 + time.time() - self.began))


@pytest.mark.parametrize(
    ("model", "extra", "changes"),
    [
        (lambda: Hooked("epoch"), lambda: [], {"max_epochs": 4, "max_steps": -1}),
        (
            script.Classifier,
            lambda: [callbacks.EarlyStopping("val_loss", min_delta=9, patience=7)],
            {"val_check_interval": 8, "gradient_clip_algorithm": "value", "log_every_n_steps": 5},
        ),
        (
            script.Classifier,
            lambda: [callbacks.EMAWeightAveraging(decay=0.8)],
            {"precision": "bf16-mixed", "max_steps": 41},
        ),
        (Counting, lambda: [Throughput(), callbacks.LearningRateMonitor()], {"max_steps": 41}),
    ],
    ids=["hooks", "early stopping", "bf16 and an average", "counts and a late switch"],
)
def test_a_new_host_carries_on_like_plain_lightning(
    stub, monkeypatch, tmp_path, model, extra, changes: dict
):
    changes = changes | {"use_distributed_sampler": False}  # One plain process does not shuffle.
    plain, expected = script.build("auto", tmp_path / "plain", extra(), **changes), model()
    script.fit(plain, expected)
    with trainer_faults.stopping_after(monkeypatch, stub, 27):
        script.fit(
            script.build(SparelineStrategy(), tmp_path / "ours", extra(), **changes), model()
        )
    ours, found = script.build(SparelineStrategy(), tmp_path / "ours", extra(), **changes), model()
    script.fit(ours, found)

    assert ours.global_step == plain.global_step == stub.step
    assert ours.current_epoch == plain.current_epoch
    torch.testing.assert_close(found.state_dict(), expected.state_dict(), atol=0, rtol=0)
    keys = ["train_loss", "val_loss", "val_accuracy", "epoch"] + ["norm"] * (type(found) is Hooked)
    assert curves(tmp_path / "ours", *keys) == curves(tmp_path / "plain", *keys)
    assert best_checkpoints(tmp_path / "ours") == best_checkpoints(tmp_path / "plain")
    tested = [
        each.validate(verbose=False, dataloaders=each.val_dataloaders, ckpt_path="best")
        for each in (ours, plain)
    ]
    assert tested[0] == tested[1]


@pytest.mark.parametrize("is_declared", [True, False])
def test_a_hook_may_mask_a_gradient_only_inside_the_block(stub, tmp_path, is_declared: bool):
    class Masking(script.Classifier):
        def on_after_backward(self):
            is_ours = is_declared and isinstance(self.trainer.strategy, SparelineStrategy)
            with self.trainer.strategy.run.scaling_gradients() if is_ours else nullcontext():
                self.layers[0].weight.grad[0] = 0

    changes = {"use_distributed_sampler": False, "max_steps": 4}
    ours, found = script.build(SparelineStrategy(), tmp_path / "ours", [], **changes), Masking()
    if is_declared:
        script.fit(ours, found)
        script.fit(script.build("auto", tmp_path / "plain", [], **changes), expected := Masking())
        torch.testing.assert_close(found.state_dict(), expected.state_dict(), atol=0, rtol=0)
    else:
        with pytest.raises(spareline.BadInputError, match=r"(?s)0\.weight.*trainer\.strategy\.run"):
            script.fit(ours, found)


@pytest.mark.parametrize("adds_sampler", [True, False])
def test_a_loader_is_shuffled_where_ddp_would_shuffle_it(stub, tmp_path, adds_sampler: bool):
    seen = {}

    class Recording(script.Classifier):
        def training_step(self, batch, batch_idx):
            seen[batch_idx] = batch[0]
            return super().training_step(batch, batch_idx)

    changes = {"max_epochs": 1, "use_distributed_sampler": adds_sampler}
    script.fit(script.build(SparelineStrategy(), tmp_path, **changes), Recording())
    found = torch.cat([seen[index] for index in sorted(seen)]).tolist()
    in_order = [inputs.tolist() for inputs, _ in script.points()]
    assert sorted(found) == sorted(in_order)
    assert (found != in_order) == adds_sampler


class Points(IterableDataset):
    def __iter__(self):
        return iter(script.points())


def test_a_stream(stub, monkeypatch, tmp_path):
    def train(strategy, name: str, **changes) -> pl.LightningModule:
        model, loader = script.Classifier(), DataLoader(Points(), script.BATCH_SIZE)
        script.fit(script.build(strategy, tmp_path / name, max_steps=30, **changes), model, loader)
        return model

    with pytest.raises(spareline.BadInputError, match="the stream has no length"):
        train(SparelineStrategy(), "refused")
    by_steps = {"val_check_interval": 10, "check_val_every_n_epoch": None}
    with trainer_faults.stopping_after(monkeypatch, stub, 17):
        train(SparelineStrategy(), "ours", **by_steps)
    train(SparelineStrategy(), "ours", **by_steps)
    train("auto", "plain", **by_steps)
    keys = "train_loss", "val_loss"
    assert curves(tmp_path / "ours", *keys) == curves(tmp_path / "plain", *keys)


class Anneal(script.Classifier):
    weight = 0.0

    def on_validation_epoch_end(self):
        self.weight += 0.1


class Teacher(script.Classifier):
    def on_train_batch_end(self, *_):
        self.layers[0].weight.data *= 0.99


class FreezeOnce(script.Classifier):
    def on_train_epoch_end(self):
        self.layers[1].eval()


class Reweigh(script.Classifier):
    def setup(self, stage):
        self.weights = [1.0]

    def training_step(self, batch, batch_idx):
        if self.global_step == 15:
            self.weights[0] = 0.1
        return super().training_step(batch, batch_idx) * self.weights[0]


class Manual(script.Classifier):
    automatic_optimization = False


@pytest.mark.parametrize(("takes", "runs"), [("everything", 2), ("weights", 1), ("state", 2)])
def test_a_run_from_the_store_goes_on_averaging(stub, monkeypatch, tmp_path, takes, runs):
    def fit(name: str) -> int:
        average = callbacks.EMAWeightAveraging(decay=0.8)
        steps = stub.step + 4
        trainer = script.build(SparelineStrategy(), tmp_path / name, [average], max_steps=steps)
        (model := script.Classifier()).configure_optimizers = lambda: torch.optim.AdamW(
            model.parameters()
        )
        script.fit(trainer, model)
        return int(average._average_model.n_averaged)

    first = fit("first")
    trainer_faults.start_from_store(monkeypatch, stub, takes=takes)
    assert fit("second") == runs * first


class Shadow(pl.Callback):
    def on_train_start(self, trainer, module):
        self.average = torch.optim.swa_utils.AveragedModel(module.layers)


@pytest.mark.parametrize(
    ("model", "extra", "changes", "message"),
    [
        (Anneal, [], {}, "a validation hook changed `weight`"),
        (Teacher, [], {}, "changed"),
        (Reweigh, [], {}, "the variable `weights`"),
        (FreezeOnce, [], {}, "left `layers.1` in eval mode"),
        (Manual, [], {"accumulate_grad_batches": 1, "gradient_clip_val": None}, "automatic_opt"),
        (script.Classifier, [Shadow()], {}, "Shadow.average seems to keep a copy"),
        (script.Classifier, [callbacks.StochasticWeightAveraging(0.1)], {}, "StochasticWeight"),
        (script.Classifier, [], {"max_time": "00:01:00:00"}, "max_time"),
        (script.Classifier, [], {"val_check_interval": 3}, "val_check_interval"),
    ],
)
def test_what_would_differ_is_refused(stub, tmp_path, model, extra, changes, message: str):
    with pytest.raises(spareline.BadInputError, match=re.escape(message)):
        script.fit(script.build(SparelineStrategy(), tmp_path, extra, **changes), model())


def test_lightnings_own_attributes_draw_no_warning(stub, tmp_path, caplog):
    script.fit(script.build(SparelineStrategy(), tmp_path, max_steps=4), script.Classifier())
    assert "the loop changes" not in caplog.text


@pytest.mark.parametrize("sync_grads", [False, True])
def test_all_gather_stacks_the_ranks_as_under_ddp(stub, tmp_path, sync_grads: bool):
    class Gathering(script.Classifier):
        def training_step(self, batch, batch_idx):
            outputs = self.layers(batch[0])
            gathered = self.all_gather(outputs, sync_grads=sync_grads)
            seen.append((gathered.shape == (1, *outputs.shape), gathered.requires_grad))
            return super().training_step(batch, batch_idx)

    seen = []
    script.fit(script.build(SparelineStrategy(), tmp_path, max_steps=1), Gathering())
    assert set(seen) == {(True, sync_grads)}


def test_all_gather_adds_no_dimension_for_a_script_that_handles_one_device(stub, tmp_path):
    class Gathering(script.Classifier):
        def training_step(self, batch, batch_idx):
            gathered = [self.all_gather({"rows": it})["rows"] for it in batch]
            if self.trainer.world_size > 1:
                gathered = [it.flatten(0, 1) for it in gathered]
            seen.extend(map(torch.equal, gathered, batch))
            return super().training_step(batch, batch_idx)

    seen = []
    script.fit(script.build(SparelineStrategy(), tmp_path, max_steps=1), Gathering())
    assert set(seen) == {True}


def test_a_lightning_checkpoint_is_not_resumed(stub, tmp_path):
    plain = script.build("auto", tmp_path, max_steps=1)
    script.fit(plain, script.Classifier())
    plain.save_checkpoint(tmp_path / "old.ckpt")
    trainer, loader = script.build(SparelineStrategy(), tmp_path), DataLoader(script.points())
    with pytest.raises(spareline.BadInputError, match="ckpt_path"):
        trainer.fit(script.Classifier(), loader, ckpt_path=tmp_path / "old.ckpt")


def test_the_guide_decides_on_every_argument_and_hook():
    guide = (Path(__file__).parents[2] / "docs/LIGHTNING.md").read_text()
    patterns = [each.replace("*", ".*") for each in re.findall(r"`(\*?\w+\*?)[`=(]", guide)]
    names = [*inspect.signature(pl.Trainer).parameters]
    names += [name for name in dir(pl.LightningModule) if name.startswith(("on_", "configure_"))]
    names.remove("on_gpu")
    assert [name for name in names if not any(re.fullmatch(p, name) for p in patterns)] == []
