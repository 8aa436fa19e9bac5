"""A pass that edits its gradient in a new way is dropped, tested and repeated."""

import torch

import spareline
from trainer_faults import use_stub


def test_a_nan_is_handed_in_even_if_its_pass_has_a_new_edit(monkeypatch, tmp_path):
    """A second pass would hide the NaN of a faulty machine from the leader."""
    use_stub(monkeypatch, tmp_path)
    (order := tmp_path / "nan").touch()
    model = torch.nn.Linear(2, 1)
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1))
    for inputs in run.batches(lambda _: torch.ones(2), steps=2):
        model(inputs).sum().backward()
        if run.current_step == 2:
            model.weight.grad.mul_(torch.nan if order.exists() else 1)
            order.unlink(missing_ok=True)
        run.step()
    # The stub commits whatever it is given.
    assert model.weight.isnan().all()
