"""Lightning gets the prepared update wherever that has the bits of its own clipping."""

from unittest import mock

import lightning.pytorch as pl
import pytest
import torch
from lightning.pytorch.utilities import rank_zero_only

import lightning_script as script
import spareline
import trainer_faults
from spareline.integrations.lightning import SparelineStrategy
from spareline.training.prepared import PreparedUpdate

pytestmark = pytest.mark.filterwarnings("ignore:::lightning")

OPTIONS = {"use_distributed_sampler": False, "max_steps": 6, "gradient_clip_val": 0.01}


@pytest.fixture(autouse=True)
def stub(monkeypatch, tmp_path):
    yield trainer_faults.use_stub(monkeypatch, tmp_path)
    rank_zero_only.rank = 0


class Reordered(script.Classifier):
    def configure_optimizers(self):
        return torch.optim.AdamW(list(self.parameters())[::-1])


class Halving(script.Classifier):
    def clip_gradients(self, *_, **__):
        self.layers[0].weight.grad.mul_(0.5)


class Zeroing(pl.Callback):
    def on_before_optimizer_step(self, trainer, module, optimizer):
        module.layers[0].weight.grad.zero_()


@pytest.mark.parametrize(
    ("model", "extra", "changes", "is_prepared"),
    [
        (script.Classifier, [], {}, True),
        (script.Classifier, [], {"precision": "bf16-true"}, True),
        (Reordered, [], {"gradient_clip_val": None}, True),
        (Reordered, [], {}, False),
        (script.Classifier, [], {"gradient_clip_algorithm": "value"}, False),
        (Halving, [], {}, False),
        (script.Classifier, [Zeroing()], {}, False),
    ],
    ids=["by norm", "bf16", "unclipped", "another order", "by value", "its own", "a callback"],
)
def test_the_weights_are_plain_lightnings(tmp_path, model, extra, changes, is_prepared: bool):
    plain = script.build("auto", tmp_path / "plain", extra, **OPTIONS | changes)
    script.fit(plain, expected := model())
    ours = script.build(SparelineStrategy(), tmp_path / "ours", extra, **OPTIONS | changes)
    spy = mock.patch.object(PreparedUpdate, "run", autospec=True, side_effect=PreparedUpdate.run)
    with spy as run:
        script.fit(ours, found := model())

    torch.testing.assert_close(found.state_dict(), expected.state_dict(), atol=0, rtol=0)
    assert run.called == is_prepared


def test_a_hook_that_comes_too_late_to_be_called_is_refused(tmp_path):
    class Adding(script.Classifier):
        def on_train_batch_end(self, *_):
            if self.global_step == 3:
                self.trainer.callbacks.append(Zeroing())

    with pytest.raises(spareline.BadInputError, match="on_before_optimizer_step"):
        script.fit(script.build(SparelineStrategy(), tmp_path, **OPTIONS), Adding())
