"""The body changes `grad` only inside `run.scaling_gradients()`, or in ways known to be linear."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from itertools import pairwise
from pathlib import Path

import pytest
import torch
from torch.distributed._functional_collectives import AsyncCollectiveTensor
from torch.distributed.pipelining.schedules import PipelineScheduleSingle
from torch.utils.checkpoint import checkpoint
from torch.utils.hooks import RemovableHandle

import gradient_edits_script
import spareline
from cluster import Cluster
from spareline import heuristics
from spareline.checks.gradient_edits import EditWatch
from spareline.gradients import marks
from trainer_faults import add_warmup_pass, use_stub

TROUBLES = Path(__file__).with_name("open_bugs_script.py")
REFUSAL = "changes the gradient of `weight`"
#: The passes of four steps. The stub repeats every other one.
USUAL_PASSES = [1, 1, 2, 3, 3, 4]

Edit = Callable[[spareline.Run, torch.nn.Module, torch.Tensor], None]


@pytest.fixture
def stub(monkeypatch, tmp_path) -> None:
    use_stub(monkeypatch, tmp_path)


def zeros(outputs: int = 1) -> torch.nn.Linear:
    model = torch.nn.Linear(2, outputs)
    for parameter in model.parameters():
        torch.nn.init.zeros_(parameter)
    return model


def once(path: Path) -> bool:
    """True at the first call only. A variable would be taken for state that a new host lacks."""
    is_first = not path.exists()
    path.touch()
    return is_first


def train(edit: Edit, model: torch.nn.Module, steps: int = 4) -> list[int]:
    """Returns the step of each pass that followed the first warm-up."""
    run, passes = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1)), []
    for inputs in run.batches(lambda it: torch.full([2], it.batch + 1.0), steps=steps):
        passes += [run.current_step] if run.id else []
        model(inputs).sum().backward()
        edit(run, model, inputs)
        run.step()
    return passes


def outside_the_warmup(run, model, inputs):
    if run.current_step == 3 and not run.is_warmup_pass:
        torch.nn.utils.clip_grad_norm_(model.parameters(), 0.5)


def once_the_limit_is_reached(run, model, inputs):
    model.weight.grad.data.clamp_(max=2.999)


def for_one_batch(run, model, inputs):
    if inputs[0] == 3 and run.batch_id.batch == 2:
        model.weight.grad.clamp_(-1, 1)


def through_data(run, model, inputs):
    if run.current_step == 3:
        model.weight.grad.data.clamp_(-1, 1)


def in_the_last_row_through_numpy(run, model, inputs):
    if run.current_step == 3:
        last = model.weight.grad.numpy()[-1]
        last /= max(1, (last**2).sum() ** 0.5)


def halve(run, model, inputs):
    with run.scaling_gradients():
        model.weight.grad.div_(2)


def a_little_after_a_scaling(run, model, inputs):
    halve(run, model, inputs)
    if run.current_step == 3 and not run.is_warmup_pass:
        model.weight.grad.data.clamp_(max=1.45)


def before_a_scaling(run, model, inputs):
    for_one_batch(run, model, inputs)
    halve(run, model, inputs)


def through_data_before_a_scaling(run, model, inputs):
    through_data(run, model, inputs)
    halve(run, model, inputs)


def in_place_of_a_scaling_with_the_same_result(run, model, inputs):
    model.weight.grad.clamp_(max=1.5) if run.current_step == 3 else halve(run, model, inputs)


def into_a_new_tensor(run, model, inputs):
    model.weight.grad = model.weight.grad.clamp(max=2.5)


@pytest.mark.parametrize(
    "clip",
    [
        outside_the_warmup,
        once_the_limit_is_reached,
        for_one_batch,
        through_data,
        in_the_last_row_through_numpy,
        a_little_after_a_scaling,
        before_a_scaling,
        through_data_before_a_scaling,
        in_place_of_a_scaling_with_the_same_result,
        into_a_new_tensor,
    ],
)
def test_clipping_is_refused_before_it_commits(clip: Edit, stub):
    with pytest.raises(spareline.BadInputError, match=REFUSAL):
        train(clip, model := zeros(10_000))
    assert model.bias[0].item() == pytest.approx(-0.2)


@pytest.mark.parametrize("is_counted", [True, False])
def test_a_scaling_that_is_not_declared_is_refused_in_the_warmup(is_counted: bool, stub):
    def scale(run, model, inputs):
        assert run.id is None
        (model.weight.grad if is_counted else model.weight.grad.data).div_(2)

    hint = r"hint: .*`with run\.scaling_gradients\(\):`.*clip_norm=.*register_step_pre_hook"
    with pytest.raises(spareline.BadInputError, match=f"(?s){REFUSAL}.*{hint}"):
        train(scale, zeros())


def test_clipping_after_many_declared_edits_is_refused_at_once(stub):
    def edit(run, model, inputs):
        with run.scaling_gradients():
            model.weight.grad.div_(2**run.current_step)
        if run.current_step == 21:
            model.weight.grad.clamp_(max=1e-6)

    with pytest.raises(spareline.BadInputError, match=REFUSAL):
        train(edit, model := zeros(), steps=22)
    assert model.bias.item() == pytest.approx(-2)


def test_a_block_that_has_raised_is_closed(stub):
    def edit(run, model, inputs):
        with pytest.raises(KeyError), run.scaling_gradients():
            raise KeyError
        model.weight.grad.clamp_(-1, 1)

    with pytest.raises(spareline.BadInputError, match=REFUSAL):
        train(edit, zeros())


def test_a_declared_mask_that_begins_after_the_warmup_costs_no_pass(stub):
    def mask(run, model, inputs):
        if not run.is_warmup_pass:
            with run.scaling_gradients():
                model.weight.grad[0] = 0

    model = zeros(2)
    assert train(mask, model) == USUAL_PASSES
    torch.testing.assert_close(model.weight, torch.tensor([[0.0, 0], [-1, -1]]))


def test_a_loop_may_assert_on_its_gradient_in_every_pass(stub):
    def scale(run, model, inputs):
        with run.scaling_gradients():
            model.weight.grad.div_(inputs[0])
        assert model.weight.grad.max() == 1

    assert train(scale, zeros()) == USUAL_PASSES


@pytest.mark.parametrize("to_none", [False, True])
def test_a_loop_may_give_a_batch_no_weight(to_none: bool, stub):
    def ignore(run, model, inputs):
        if inputs[0] == 3:
            with run.scaling_gradients():
                model.zero_grad(set_to_none=to_none)

    train(ignore, model := zeros())
    assert model.bias.item() == pytest.approx(-0.3)


@pytest.mark.parametrize("dtype", [torch.float32, torch.float16])
def test_skipping_spikes_outside_the_warmup_is_refused(dtype, stub):
    def skip(run, model, inputs):
        if not run.is_warmup_pass and model.weight.grad.norm() > 4:
            model.zero_grad()

    model = torch.nn.Linear(2, 1, dtype=dtype)
    model.register_forward_pre_hook(lambda _, inputs: inputs[0].to(dtype))
    with pytest.raises(spareline.BadInputError, match=REFUSAL):
        train(skip, model)


def test_factors_that_vary_by_parameter_cost_no_pass(stub):
    def scale(run, model, inputs):
        for index, each in enumerate(model.parameters()):
            with run.scaling_gradients():
                each.grad.div_(2 ** (1 + (index + run.current_step) % 24))

    model = torch.nn.Sequential(*(torch.nn.Linear(2, 2) for _ in range(12)))
    assert train(scale, model) == USUAL_PASSES


@pytest.mark.parametrize("is_clipped", [False, True])
def test_a_block_may_leave_the_result_of_a_functional_collective(is_clipped: bool, stub):
    def edit(run, model, inputs):
        with run.scaling_gradients():
            model.weight.grad = AsyncCollectiveTensor(model.weight.grad * 2)
        if is_clipped:
            model.weight.grad.clamp_(-1, 1)

    model = zeros()
    with pytest.raises(spareline.BadInputError, match=REFUSAL) if is_clipped else nullcontext():
        train(edit, model)
    torch.testing.assert_close(model.weight, torch.full([1, 2], 0 if is_clipped else -2.0).float())


def test_damage_in_a_later_warmup_pass_ends_nothing(stub, monkeypatch):
    """That gradient is thrown away, and a refusal would halt the run."""

    def damage(run, model, inputs):
        if run.is_warmup_pass and run.current_step == 3:
            model.weight.grad.data.mul_(8)

    add_warmup_pass(monkeypatch, before_step=4)
    model = zeros()
    assert train(damage, model) == [1, 1, 2, 3, 3, 3, 4]
    torch.testing.assert_close(model.weight, torch.full([1, 2], -1.0))


def test_a_gradient_that_is_damaged_once_is_computed_again(stub, tmp_path):
    def damage(run, model, inputs):
        if run.current_step == 2 and once(tmp_path / "struck"):
            model.weight.grad.data.mul_(8)

    model = zeros()
    assert train(damage, model) == [1, 1, 2, 2, 3, 3, 4]
    torch.testing.assert_close(model.weight, torch.full([1, 2], -1.0))


def test_damage_that_strikes_another_gradient_next_is_not_held_against_the_script(stub, tmp_path):
    def damage(run, model, inputs):
        if run.current_step == 2:
            (model.weight if once(tmp_path / "struck") else model.bias).grad.data.mul_(8)

    with pytest.raises(spareline.RestartRequired, match="`bias` was damaged"):
        train(damage, model := zeros())
    assert model.bias.item() == pytest.approx(-0.1)


def test_damage_that_leaves_a_nan_is_handed_in(stub, tmp_path):
    """A second pass would hide the NaN of a faulty machine from the leader."""

    def damage(run, model, inputs):
        if run.current_step == 2 and once(tmp_path / "struck"):
            model.weight.grad.data.mul_(torch.nan)

    train(damage, model := zeros(), steps=2)
    # The stub commits whatever it is given.
    assert model.weight.isnan().all()


def with_a_nan(is_struck: Callable[[], bool]) -> torch.nn.Module:
    """The first row of its gradient has the NaN, in the third batch."""

    def strike(gradient):
        if gradient[0, 0] == 3 and is_struck():
            return torch.cat([gradient[:1] * torch.nan, gradient[1:]])

    torch.nn.init.zeros_((model := torch.nn.Linear(2, 2)).weight)
    model.weight.register_hook(strike)
    return model


def replace_nans(run, model, inputs):
    model.weight.grad.data.nan_to_num_()


def drop_nans(run, model, inputs):
    if model.weight.grad.isnan().any():
        model.zero_grad()


@pytest.mark.parametrize("edit", [replace_nans, drop_nans])
def test_removing_a_batchs_nans_is_refused_before_it_commits(edit: Edit, stub):
    """Under DDP, the NaN would also wipe out what the other groups have computed."""
    with pytest.raises(spareline.BadInputError, match=REFUSAL):
        train(edit, model := with_a_nan(lambda: True))
    torch.testing.assert_close(model.weight, torch.full([2, 2], -0.3))


def test_a_machines_nans_that_the_loop_removes_never_commit(stub, tmp_path):
    train(replace_nans, model := with_a_nan(lambda: once(tmp_path / "struck")))
    torch.testing.assert_close(model.weight, torch.full([2, 2], -1.0))


@pytest.mark.parametrize("rows", [1, 2])
def test_a_mask_may_cover_a_nan(rows: int, stub):
    def mask(run, model, inputs):
        with run.scaling_gradients():
            model.weight.grad[:rows] = 0
            model.weight.grad.add_(model.weight.data + 1)

    train(mask, model := with_a_nan(lambda: True))
    assert model.weight.isfinite().all()


def test_a_varying_number_of_backward_passes_is_no_edit(stub):
    def accumulate(run, model, inputs):
        for _ in range(run.current_step):
            model(inputs).sum().backward()

    assert train(accumulate, torch.nn.Linear(2, 1)) == USUAL_PASSES


@pytest.mark.parametrize("way", ["torch.func", "autograd, from a later step"])
@pytest.mark.parametrize("is_clipped", [False, True])
def test_a_gradient_that_no_backward_pass_has_left_is_not_clipped(way: str, is_clipped: bool, stub):
    def loss_of(weights: dict) -> torch.Tensor:
        return torch.func.functional_call(model, weights, torch.ones(2)).sum()

    def body(_) -> None:
        weights = dict(model.named_parameters())
        if way == "torch.func":
            model.weight.grad = torch.func.grad(loss_of)(model.state_dict())["weight"]
        elif run.current_step < 3:
            loss_of(weights).backward(inputs=[model.weight])
        else:
            (model.weight.grad,) = torch.autograd.grad(loss_of(weights), model.weight)
        if is_clipped and run.current_step == 3:
            torch.nn.utils.clip_grad_norm_(model.parameters(), 0.5)
        run.step()

    run = spareline.Run(model := zeros(), torch.optim.SGD(model.parameters(), 1.0))
    with pytest.raises(spareline.BadInputError, match=REFUSAL) if is_clipped else nullcontext():
        run.train(body, lambda _: torch.ones(2), steps=4)
    assert model.weight.tolist() == [[-2 if is_clipped else -4] * 2]


class Fused(torch.nn.Module):
    """Its gradients are views of one tensor, and so share autograd's count of writes."""

    def __init__(self) -> None:
        super().__init__()
        self.weight, self.other = (torch.nn.Parameter(torch.zeros(1, 2)) for _ in range(2))

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        return torch.cat([self.weight, self.other]) @ inputs


@pytest.mark.parametrize("is_clipped", [False, True])
def test_accumulating_the_gradients_of_concatenated_weights_is_no_edit(is_clipped: bool, stub):
    def accumulate(run, model, inputs):
        model(inputs).sum().backward()
        if is_clipped:
            model.weight.grad.clamp_(max=99)

    model = Fused()
    with pytest.raises(spareline.BadInputError, match=REFUSAL) if is_clipped else nullcontext():
        train(accumulate, model)
    torch.testing.assert_close(model.other, torch.full([1, 2], 0.0 if is_clipped else -2.0))


@pytest.mark.parametrize("bit", [0, 31])
@pytest.mark.parametrize("outputs", [1, 4096])
def test_a_bit_that_flips_in_an_unread_gradient_is_undone(bit, outputs, stub, tmp_path):
    def flip(run, model, inputs):
        if run.current_step == 4 and once(tmp_path / "struck"):
            memory = torch.Tensor.grad.__get__(model.weight).data.view(torch.uint8)
            memory[0, bit // 8] ^= 1 << bit % 8

    model = zeros(outputs)
    assert train(flip, model) == [*USUAL_PASSES, 4]
    torch.testing.assert_close(model.weight, torch.full([outputs, 2], -1.0))


def flip_unseen(parameter: torch.Tensor) -> None:
    torch.Tensor.grad.__get__(parameter).data.view(-1).view(torch.uint8)[3] ^= 0x80


def accumulating(counts: list[int], edit: Edit = lambda *_: None) -> Edit:
    """Each step has that many backward passes in all. Only the first adds anything."""

    def accumulate(run, model, inputs):
        for _ in range(counts[run.current_step - 1] - 1):
            (0 * model(inputs)).sum().backward()
        edit(run, model, inputs)

    return accumulate


def test_a_steady_step_takes_two_calls_for_all_checksums_and_its_fingerprint(stub, monkeypatch):
    def note(run, model, inputs):
        seen.append(len(calls))

    def counted(*args):
        if len((found := fingerprints(*args))[0]) > 1:  # The loss and the flags have one hash.
            calls.append(len(found[0]))
        return found

    calls, seen, fingerprints = [], [], spareline._native.fingerprints
    monkeypatch.setattr(spareline._native, "fingerprints", counted)
    monkeypatch.setattr(heuristics, "_skipped", {heuristics.Check.HIDDEN_STATE})
    model = torch.nn.Sequential(*(torch.nn.Linear(2, 2) for _ in range(12)))
    assert train(accumulating([5] * 4, note), model) == USUAL_PASSES
    assert calls[seen[-1] - 1 :] == [24, 24] and seen[-1] - seen[-2] == 2


@pytest.mark.parametrize("count", [1, 2, 3, 4])
def test_a_flip_after_the_last_backward_pass_is_undone_however_many_there_are(
    count: int, stub, tmp_path
):
    def flip(run, model, inputs):
        if run.current_step == 4 and once(tmp_path / "struck"):
            flip_unseen(model.weight)

    model = zeros()
    assert train(accumulating([3, 3, 3, count], flip), model) == [*USUAL_PASSES, 4]
    torch.testing.assert_close(model.weight, torch.full([1, 2], -1.0))


def test_only_the_first_pass_that_is_shorter_than_the_steady_ones_is_repeated(stub):
    passes = train(accumulating([4, 4, 4, 3, 3, 3, 3, 2, 2, 1]), zeros(), steps=10)
    assert [passes.count(step) for step in (2, 4, 6, 8, 10)] == [1, 2, 1, 1, 1]


def test_a_flip_between_two_passes_is_undone_if_a_block_follows(stub, tmp_path):
    def edit(run, model, inputs):
        if run.current_step == 4:
            if once(tmp_path / "struck"):
                flip_unseen(model.weight)
            with run.scaling_gradients():
                pass
        (0 * model(inputs)).sum().backward()

    model = zeros()
    assert train(edit, model) == [*USUAL_PASSES, 4]
    torch.testing.assert_close(model.weight, torch.full([1, 2], -1.0))


@pytest.mark.parametrize("is_clipped", [False, True])
def test_a_script_may_begin_to_read_between_two_passes(is_clipped: bool, stub):
    def edit(run, model, inputs):
        if run.current_step == 4:
            model.weight.grad.data.clamp_(max=1 if is_clipped else 9)
        (0 * model(inputs)).sum().backward()

    with pytest.raises(spareline.BadInputError, match=REFUSAL) if is_clipped else nullcontext():
        assert train(edit, zeros()) == USUAL_PASSES


@pytest.mark.parametrize("way", ["eager", "reentrant", "compiled autograd", "in a compiled frame"])
def test_a_gradient_has_its_checksum_when_backward_returns(way: str, device):
    def backward() -> None:
        inputs = torch.ones(2, device=device, requires_grad=True)
        checkpoint(model, inputs, use_reentrant=way == "reentrant").sum().backward()

    if "compiled" in way and device != "cpu":
        pytest.skip("the fake GPU runs nothing that is compiled")
    model = torch.nn.Linear(2, 2, device=device)
    watch = EditWatch(dict(model.named_parameters()))
    for each in model.parameters():
        each.register_post_accumulate_grad_hook(torch.compiler.disable(watch.note_accumulated))
    watch.marks.begin(bucket_bytes=1 << 20)
    with watch.body(is_first=False):
        with torch._dynamo.config.patch(compiled_autograd=way == "compiled autograd"):
            (torch.compile(backward, backend="eager") if "compiled" in way else backward)()
        flip_unseen(model.weight)
    watch.end(is_warmup=False)
    assert watch.may_have_doubts() and watch.has_doubts(may_repeat=True)


def test_a_checksum_follows_the_values_of_its_own_gradient(device, monkeypatch):
    monkeypatch.setattr(marks, "_COPIED_BYTES_MAX", 1)
    dtypes = torch.bfloat16, torch.float32, torch.float64, torch.complex64
    plain = [torch.randn(300, 301).to(device, dtype) for dtype in dtypes]
    plain.append(torch.zeros(0, 1, device=device))
    expected = marks.checksums_of(plain)
    assert marks.checksums_of(it.t().contiguous().t() for it in plain).equal(expected)
    assert marks.checksums_of(plain[::-1]).flip(0).equal(expected)
    assert marks.are_nonzero([*plain, plain[0] * -0.0]).tolist() == [True] * 4 + [False] * 2
    for nth, each in enumerate(plain[:4]):
        each.view(torch.uint8)[-1, -1] ^= 1
        changed = marks.checksums_of(plain) != expected
        assert changed.tolist() == [it <= nth for it in range(5)]


def test_a_step_registers_no_hook_and_leaves_grad_as_it_was(stub):
    def note(run, model, inputs):
        made.append(RemovableHandle.next_id)

    made: list[int] = []
    train(note, zeros(), steps=8)
    assert made[-1] == made[-4]
    assert "grad" not in vars(torch.Tensor)


def clip_through_data(parameter: torch.Tensor) -> None:
    parameter.grad.data.clamp_(-1, 1)


def on_a_thread(parameter: torch.Tensor) -> None:
    with ThreadPoolExecutor(1) as pool:
        pool.submit(clip_through_data, parameter).result()


def under_a_mode(parameter: torch.Tensor) -> None:
    with torch.device("cpu"):
        clip_through_data(parameter)


FIRST_ACCESSES = {
    "data": clip_through_data,
    "private name": lambda it: it._grad.data.clamp_(-1, 1),
    "dlpack": lambda it: torch.from_dlpack(it.grad).clamp_(-1, 1),
    "assignment": lambda it: setattr(it, "grad", torch.ones_like(it)),
    "deletion": lambda it: delattr(it, "grad"),
    "thread": on_a_thread,
    "mode": under_a_mode,
    "compiled": lambda it: torch.compile(clip_through_data, backend="aot_eager")(it),
    "as by native code": lambda it: torch.Tensor.grad.__get__(it).clamp_(-1, 1),
}


@pytest.mark.parametrize("way", FIRST_ACCESSES)
def test_an_edit_is_refused_even_if_no_earlier_pass_has_held_the_gradient(way: str, stub):
    def edit(run, model, inputs):
        if run.current_step < 40:  # So the last pass is shorter than any before it.
            (0 * model(inputs)).sum().backward()
        else:
            clip(model.weight)

    clip = FIRST_ACCESSES[way]
    with pytest.raises(spareline.BadInputError, match=REFUSAL):
        train(edit, model := zeros(), steps=41)
    assert model.bias.item() == pytest.approx(-3.9)


def test_a_gradient_stays_held_through_later_backward_passes(stub):
    def edit(run, model, inputs):
        held = model.weight.grad.numpy() if run.current_step == 3 else None
        (0 * model(inputs)).sum().backward()
        if held is not None:
            held.clip(-1, 1, out=held)

    with pytest.raises(spareline.BadInputError, match=REFUSAL):
        train(edit, model := zeros())
    assert model.bias.item() == pytest.approx(-0.2)


def test_a_gradient_that_a_hook_has_kept_is_held(stub, monkeypatch):
    def edit(run, model, inputs):
        if run.current_step == 3:
            kept["gradient"].clamp_(-1, 1)

    monkeypatch.setattr(heuristics, "_skipped", {heuristics.Check.HIDDEN_STATE})
    model, kept = zeros(), {}
    model.forward = lambda inputs: model.weight * inputs + model.bias / 2
    model.weight.register_hook(lambda it: kept.update(gradient=it.data))
    with pytest.raises(spareline.BadInputError, match=REFUSAL):
        train(edit, model)
    assert model.bias.item() == pytest.approx(-0.2)


def test_a_parameters_own_hook_may_begin_to_edit_late(stub):
    """Under DDP such a hook sees the rank's own gradient too."""

    def clip(weight):
        if weight[0, 0] < -0.25:
            weight.grad.clamp_(-1, 1)

    (model := zeros()).weight.register_post_accumulate_grad_hook(clip)
    assert train(lambda *_: None, model) == USUAL_PASSES
    torch.testing.assert_close(model.weight, torch.full([1, 2], -0.5))


def in_three_buckets() -> torch.nn.Module:
    torch.manual_seed(0)
    widths = pairwise([2, 1024, 1024, 1024])
    return torch.nn.Sequential(*(torch.nn.Linear(*each, bias=False) for each in widths))


@pytest.mark.parametrize("is_the_script", [False, True])
def test_a_write_to_a_gradient_that_nobody_holds_never_commits(is_the_script, stub, tmp_path):
    """A bit flips, or native code writes, after the bucket has left."""

    def strike(run, model, inputs):
        if run.current_step == 4 and (is_the_script or once(tmp_path / "struck")):
            run._trainer.gradients._rounds._worker.join()
            torch.Tensor.grad.__get__(model[2].weight).data[0, 0] = 1e18

    refused = pytest.raises(spareline.BadInputError, match=r"changes the gradient of `2\.weight`")
    with refused if is_the_script else nullcontext():
        train(strike, model := in_three_buckets())
    assert model[2].weight.abs().max() < 1e15


def test_a_declared_change_of_a_bucket_that_has_left_is_no_damage(stub):
    def scale(run, model, inputs):
        if run.current_step == 4:
            run._trainer.gradients._rounds._worker.join()
            with run.scaling_gradients():
                torch.Tensor.grad.__get__(model[2].weight).data.div_(2)

    assert train(scale, in_three_buckets()) == USUAL_PASSES


def test_compiled_code_may_read_a_gradient(stub):
    def log(run, model, inputs):
        if run.current_step > 1:
            assert size(model.weight) == 2 * run.current_step

    size = torch.compile(lambda it: it.grad.sum(), backend="aot_eager", fullgraph=True)
    assert train(log, zeros()) == USUAL_PASSES


SHARDED = "--groups 2 --min-groups 2 --hosts-per-group 2 --spares 0 --coordinators 1"


def test_a_ranks_nan_is_handed_in_even_if_another_ranks_gradient_is_damaged(cluster: Cluster):
    cluster.launch(SHARDED, TROUBLES, cluster.out, "damage-beside-a-nan-on-one-rank", "6")
    cluster.finish()
    assert "its gradient was not finite" in cluster.output()


def test_a_group_repeats_its_pass_if_one_ranks_gradient_is_damaged(cluster: Cluster):
    cluster.launch(SHARDED, TROUBLES, cluster.out, "damage-on-one-rank", "6")
    cluster.finish()
    assert (cluster.out / "damaged").exists()
    assert cluster.export()["weight"].tolist() == [-6] * 64
    assert " is out" not in cluster.output()


def launch(cluster: Cluster, case: str) -> None:
    options = "--groups 1 --hosts-per-group 2 --spares 0 --coordinators 1"
    cluster.launch(options, gradient_edits_script.__file__, case)


@pytest.mark.parametrize("case", ["gpipe", "zero-bubble", "sum", "async-sum"])
def test_what_is_known_to_be_linear_needs_no_block(cluster: Cluster, case: str):
    launch(cluster, case)
    plain = gradient_edits_script.train_plainly()
    cluster.finish()
    torch.testing.assert_close(cluster.export(), plain)


@pytest.mark.parametrize(
    "case", ["gpipe then clip", "clip then sum", "sum then clip", "async-sum then clip", "max"]
)
def test_another_change_beside_it_is_refused(cluster: Cluster, case: str):
    launch(cluster, case)
    cluster.finish(3)
    assert "changes the gradient of `" in cluster.output()
    assert max(cluster.commits()) == gradient_edits_script.STEPS - 1


@pytest.mark.parametrize("is_clipped", [False, True])
def test_a_gradient_may_be_dropped_between_two_steps_of_a_pipeline(monkeypatch, is_clipped: bool):
    model = torch.nn.Linear(2, 1)
    monkeypatch.setattr(PipelineScheduleSingle, "step", lambda: model(torch.ones(2)).backward())
    with (watch := EditWatch(dict(model.named_parameters()))).body(is_first=False):
        PipelineScheduleSingle.step()
        model.weight.grad.clamp_(-0.5, 0.5) if is_clipped else model.zero_grad()
        PipelineScheduleSingle.step()
    with pytest.raises(spareline.BadInputError) if is_clipped else nullcontext():
        watch.end(is_warmup=True)


def test_a_sharded_model_repeats_only_a_damaged_pass_and_its_first_short_one(cluster, device):
    options = "--groups 1 --hosts-per-group 2 --spares 0 --coordinators 1"
    cluster.launch(options, TROUBLES.with_name("sharded_marks_script.py"), cluster.out, device)
    cluster.finish()
    assert "".join((cluster.out / "passes").read_text().split()) == "1234456678"
