"""A prepared update has the bits of `optimizer.step()`, and the digests of whole passes."""

import copy
import pickle
import platform
import weakref
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial

import pytest
import torch
from torch import nn, optim

import workload
from spareline._native import Done, GroupMembers, Sum, Task
from spareline.state.settings import SettingsHistory
from spareline.state.state import State
from spareline.training import one_pass, prepared
from spareline.training.metrics import Metrics, MetricsFormat
from spareline.training.setup import Setup
from spareline.training.trainer import Trainer

DECAY = {"weight_decay": 0.1}
UNFUSED = {
    "adadelta": partial(optim.Adadelta, **DECAY),
    "adafactor": partial(optim.Adafactor, **DECAY),
    "adagrad": partial(optim.Adagrad, lr_decay=0.1),
    "adam": partial(optim.Adam, amsgrad=True, maximize=True, **DECAY),
    "adamax": optim.Adamax,
    "adamw": optim.AdamW,
    "asgd": partial(optim.ASGD, t0=1),
    "nadam": optim.NAdam,
    "radam": partial(optim.RAdam, **DECAY),
    "rmsprop": partial(optim.RMSprop, momentum=0.5, centered=True),
    "rprop": optim.Rprop,
    "sgd": optim.SGD,
    "nesterov": partial(optim.SGD, momentum=0.9, nesterov=True),
}
OPTIMIZERS = {
    **{f"{name}-each": partial(it, foreach=False) for name, it in UNFUSED.items()},
    **{f"{name}-foreach": partial(it, foreach=True) for name, it in UNFUSED.items()},
    **{f"{it}-fused": partial(UNFUSED[it], fused=True) for it in ("adam", "adamw", "nesterov")},
    "tensor-rate": partial(optim.AdamW, lr=torch.tensor(0.01), fused=True),
    "muon": lambda parameters: optim.Muon([each for each in parameters if each.dim() == 2]),
}
SHAPES = [(), (5,), (37, 41), (3, 7), (64, 16), (9,), (2, 3)]


@pytest.fixture(autouse=True)
def small_batches(monkeypatch) -> Iterator[None]:
    monkeypatch.setattr(prepared, "_BATCH_FLOATS", 256)
    threads = torch.get_num_threads()
    torch.set_num_threads(1)
    yield
    torch.set_num_threads(threads)


@pytest.fixture(params=["in one pass", "in batches"])
def each_way(request, monkeypatch) -> None:
    if request.param == "in batches":
        monkeypatch.setattr(prepared, "tensors_for", lambda *_: None)


@pytest.fixture
def passes(monkeypatch) -> list[one_pass.OnePass]:
    if platform.machine() != "x86_64" or torch.backends.cpu.get_cpu_capability() == "DEFAULT":
        pytest.skip("the pass rounds as PyTorch's kernels for AVX2 do")
    seen, step = [], one_pass.OnePass.step
    monkeypatch.setattr(one_pass.OnePass, "step", lambda it, *a: seen.append(it) or step(it, *a))
    return seen


class Host:
    """A trainer beside plain PyTorch."""

    def __init__(
        self,
        folder,
        build: Callable = optim.AdamW,
        device="cpu",
        shapes=SHAPES,
        is_mixed=True,
        **options,
    ) -> None:
        torch.manual_seed(0)
        is_mixed &= device == "cpu"
        narrow = torch.randn(3, 201, dtype=torch.bfloat16 if is_mixed else torch.float32)
        self.model = nn.ParameterList([*map(torch.randn, shapes), narrow]).to(device)
        self.plain = copy.deepcopy(self.model)
        self.optimizer, self.plain_optimizer = (
            copy.deepcopy(build)(list(each)) for each in (self.model, self.plain)
        )
        self.plain_scheduler = optim.lr_scheduler.ExponentialLR(self.plain_optimizer, 0.9)
        self.extras = {"scheduler": optim.lr_scheduler.ExponentialLR(self.optimizer, 0.9)}
        self.trainer = Trainer(
            Setup(self.model, [self.optimizer], self.extras, 1.0, **options), folder
        )
        self.trainer.record_setup([])
        self.step = 0

    def compute(self, unreached=(), divide_by: float | None = None) -> tuple[int, Sum]:
        """Every other step is clipped."""
        self.step += 1
        self.trainer.begin_pass(Task.Compute(self.step, 0, 0, GroupMembers(0, 0, [])))
        for index, (ours, theirs) in enumerate(zip(self.model, self.plain, strict=True)):
            gradient = (torch.randn(ours.shape) / 1e4 ** (self.step % 2)).to(ours)
            theirs.grad = None
            if index not in unreached:
                ours.grad = gradient
                theirs.grad = (gradient.float() / (divide_by or 1)).to(ours)
        digest = self.trainer.finish(Metrics(0.0, divide_by=divide_by)).digest
        return digest, self.trainer.gradients.sum_alone()

    def moment(self, key: str = "exp_avg") -> torch.Tensor:
        """As damage reaches it, and not as a script would."""
        tensors = self.trainer.state.tensors.items()
        return next(v for k, v in tensors if k.startswith("optimizer.2") and key in k)

    def apply(self, total: Sum) -> Done.Applied:
        return self.trainer.serve(Task.Apply(self.step, total, 0.0, True, True, True))

    def take_step(self, **options) -> None:
        digest, total = self.compute(**options)
        staged, left = (bytearray(self.trainer.gradients.bucketing.size_bytes) for _ in range(2))
        total.copy_into(staged, 0)
        applied = self.apply(total)
        total.copy_into(left, 0)
        assert left == staged, "the disk and the standbys still read the sum"
        norm = nn.utils.clip_grad_norm_(self.plain.parameters(), 1.0)
        self.plain_optimizer.step()
        self.plain_scheduler.step()
        assert self.trainer.commit.grad_norm == float(norm)
        plain = State(self.plain, [self.plain_optimizer], {"scheduler": self.plain_scheduler})
        ours = State(self.model, [self.optimizer], self.extras)
        assert applied.before == digest
        assert applied.after == self.trainer.state.digest().wait()
        assert ours.digest().wait() == plain.digest().wait()


@pytest.fixture
def runs(monkeypatch) -> list[prepared.PreparedUpdate]:
    seen, run = [], prepared.PreparedUpdate.run
    monkeypatch.setattr(
        prepared.PreparedUpdate, "run", lambda it, *a, **k: seen.append(it) or run(it, *a, **k)
    )
    return seen


@pytest.mark.filterwarnings("error:Detected call of `lr_scheduler.step")
@pytest.mark.parametrize("name", OPTIMIZERS)
def test_each_optimizer_gets_the_bits_of_its_own_step(tmp_path, device, runs, name: str):
    host = Host(
        tmp_path, OPTIMIZERS[name], device, is_mixed=not name.startswith(("adafactor", "muon"))
    )
    # A fused SGD cannot add to its state.
    late = [] if name == "nesterov-fused" else [4]
    for unreached in late, late, late, [], [2, 3], [], []:
        host.take_step(unreached=unreached)
    assert len(runs) >= 5, "only a step that makes state is left to the optimizer"
    assert len(set(runs)) <= 2


@pytest.mark.parametrize("threads", [2, 3])
@pytest.mark.parametrize("name", ["adam-each", "adamw-fused", "rmsprop-each"])
@pytest.mark.usefixtures("each_way")
def test_the_bits_are_the_same_on_several_threads(tmp_path, monkeypatch, runs, name, threads):
    monkeypatch.setattr(prepared, "_BATCH_FLOATS", 1 << 15)
    torch.set_num_threads(threads)
    host = Host(tmp_path, OPTIMIZERS[name], shapes=[(601, 384), (230_003,)])
    for _ in range(3):
        host.take_step()
    assert len(runs) == 2


@pytest.mark.parametrize("threads", [1, 3])
@pytest.mark.parametrize("form", [{}, {"foreach": True}, {"fused": True}])
@pytest.mark.parametrize(
    "build",
    [
        optim.AdamW,
        optim.Adam,
        partial(optim.Adam, betas=(0.3, 0.5), **DECAY),
        partial(optim.Adam, betas=(0.5, 0.9), weight_decay=1e-50),
        partial(optim.AdamW, lr=1, betas=(0.0, 0.95), eps=0.1, weight_decay=0),
    ],
)
def test_adam_takes_one_pass_over_tensors_of_any_size(tmp_path, passes, build, form, threads: int):
    torch.set_num_threads(threads)
    shapes = [*SHAPES, (0,), (31,), (256,), (1 << 16,), (600_011,)]
    host = Host(tmp_path, partial(build, **form), shapes=shapes)
    for unreached in [], [2, 11], [], []:
        written = host.model[0]._version
        host.take_step(unreached=unreached)
        assert host.model[0]._version > written or not passes
    assert len(passes) == 3


@pytest.mark.parametrize("change", [{"maximize": True}, {"eps": torch.tensor(0.1)}])
def test_a_setting_that_the_pass_lacks_sends_adam_back_to_pytorch(tmp_path, passes, runs, change):
    host = Host(tmp_path)
    for step in range(5):
        for optimizer in (host.optimizer, host.plain_optimizer) * (step == 3):
            optimizer.param_groups[0].update(change)
            host.trainer.known.refresh()
        host.take_step()
    assert (len(passes), len(runs)) == (2, 4)


def test_a_pytorch_that_rounds_otherwise_keeps_its_own_bits(tmp_path, monkeypatch, passes, runs):
    monkeypatch.setattr(torch.Tensor, "lerp_", lambda it, to, by: it.mul_(1 - by).add_(to * by))
    host = Host(tmp_path)
    for _ in range(3):
        host.take_step()
    assert (len(passes), len(runs)) == (0, 2)


def test_a_sum_is_divided_before_it_is_clipped(tmp_path, runs):
    host = Host(tmp_path)
    floats = host.trainer.floats
    floats.metrics = MetricsFormat(Metrics(0.0, divide_by=1), torch.device("cpu"))
    host.trainer.gradients.make_room(floats.metrics.floats)
    for divisor in 3, 7, 1, 11:
        host.take_step(divide_by=divisor)
    assert len(runs) == 3


@pytest.mark.parametrize("moved", ["weights", "a moment", "an entry"])
@pytest.mark.usefixtures("each_way")
def test_a_tensor_that_the_loop_has_moved_is_updated_where_it_now_is(tmp_path, device, runs, moved):
    host = Host(tmp_path, device=device)
    for step in range(5):
        if step == 2:
            held = host.optimizer.state[host.model[2]]
            if moved == "an entry":
                held["exp_avg"] = held["exp_avg"].clone()
            else:
                tensor = host.model[2] if moved == "weights" else held["exp_avg"]
                tensor.data = tensor.data.clone()
        host.take_step()
    assert len(set(runs)) == 2


@pytest.mark.parametrize("cause", ["shared memory", "an epsilon from the first type"])
def test_an_update_whose_order_matters_is_left_to_the_optimizer(tmp_path, runs, cause: str):
    def build(parameters: list[nn.Parameter]) -> optim.Optimizer:
        parameters[5].data = parameters[2].data[0, :9]
        return optim.AdamW(parameters)

    host = Host(tmp_path, build if cause == "shared memory" else optim.Adafactor)
    for _ in range(3):
        host.take_step()
    assert not runs


def test_new_settings_may_give_an_optimizer_its_first_state(tmp_path, device, runs):
    host = Host(tmp_path, optim.SGD, device)
    resumed = Host(tmp_path, partial(optim.SGD, momentum=0.9), device)
    settings = host.trainer.settings
    settings.history = SettingsHistory(resumed.trainer.settings.own, [(2, settings.own.encode())])
    for momentum in 0, 0, 0.9, 0.9, 0.9:
        host.plain_optimizer.param_groups[0]["momentum"] = momentum
        host.take_step()
    assert len(runs) == 4


@pytest.mark.parametrize("name", ["nesterov-each", "muon"])
def test_a_momentum_is_saved_beside_an_entry_of_the_scripts(tmp_path, runs, name: str):
    def build(parameters: list[nn.Parameter]) -> optim.Optimizer:
        optimizer = OPTIMIZERS[name](parameters)
        for each in optimizer.param_groups[0]["params"]:
            optimizer.state[each]["anchor"] = each.detach().clone()
        return optimizer

    host = Host(tmp_path, build, is_mixed=False)
    for _ in range(3):
        host.take_step()
    assert len(runs) == 2


def test_no_copy_of_a_gradient_outlives_its_update(tmp_path, device, monkeypatch):
    """The warm-up has left the next pass no room for it."""
    host, copies, typed = Host(tmp_path, device=device), [], prepared.PreparedUpdate.typed

    def copied(*arguments) -> list[torch.Tensor]:
        gradients = [each.clone() for each in typed(*arguments)]
        copies.extend(map(weakref.ref, gradients))
        return gradients

    monkeypatch.setattr(prepared.PreparedUpdate, "typed", copied)
    for _ in range(2):
        host.take_step()
    assert copies and all(each() is None for each in copies)


def test_a_hook_that_comes_late_sees_the_clipped_gradients(tmp_path, runs):
    host, norms = Host(tmp_path), []
    for _ in range(3):
        host.take_step()
    host.optimizer.register_step_pre_hook(
        lambda *_: norms.append(float(nn.utils.get_total_norm([it.grad for it in host.model])))
    )
    host.take_step()
    assert (len(runs), norms) == (2, [pytest.approx(1, 0.01)])


@pytest.mark.parametrize("key", [None, "exp_avg", "step"])
@pytest.mark.parametrize("element", [0, -1])
@pytest.mark.usefixtures("each_way")
def test_a_flip_after_the_vote_shows_in_any_batch(tmp_path, device, runs, key, element: int):
    host = Host(tmp_path, device=device)
    host.take_step()
    digest, total = host.compute()
    tensor = host.model[2] if key is None else host.moment(key)
    workload.flip(tensor.detach().view(-1)[element, None])
    assert host.apply(total).before != digest
    assert host.trainer.commit is None and len(runs) == 1


@pytest.mark.usefixtures("each_way")
def test_the_digest_before_an_update_covers_the_tensors_that_it_leaves_alone(tmp_path, runs):
    host = Host(tmp_path)
    host.take_step(unreached=[4])
    for index in 3, 4:
        digest, total = host.compute(unreached=[3, 4])
        workload.flip(host.model[index])
        assert host.apply(total).before != digest
    assert len(runs) == 2


def test_a_moment_that_flips_in_a_pass_reaches_neither_on_step_nor_a_copy(tmp_path, device):
    steps = []
    host = Host(tmp_path, device=device, on_step=lambda commit: steps.append(commit.step))
    for _ in range(2):
        host.take_step()
    sound = host.trainer.known.digest
    workload.flip(host.moment())
    digest, total = host.compute()
    assert digest == sound, "no pass has read it, so the vote need not"
    assert host.trainer.state.snapshot(0, 1).digest != sound
    assert host.apply(total).before != sound
    assert (host.trainer.commit, steps) == (None, [1, 2])


@pytest.mark.parametrize(
    "reach",
    [
        lambda it: it.state[it.param_groups[0]["params"][0]],
        lambda it: it.state.get(None),
        lambda it: it.state.values(),
        lambda it: dict(it.state),
        lambda it: {} | it.state,
        lambda it: it.state_dict(),
        lambda it: it.load_state_dict(it.state_dict()),
        lambda it: copy.copy(it.state),
    ],
)
@pytest.mark.parametrize("place", ["the loop", "on_step"])
def test_the_vote_covers_the_moments_once_the_script_has_reached_for_them(tmp_path, reach, place):
    host = Host(tmp_path, on_step=lambda _: place == "on_step" and reach(host.optimizer))
    for _ in range(2):
        host.take_step()
    if place == "the loop":
        reach(host.optimizer)
    host.take_step()
    workload.flip(host.moment())
    assert host.compute()[0] != host.trainer.known.digest


@pytest.mark.parametrize("kept", ["the state", "an entry"])
def test_the_vote_covers_the_moments_if_the_script_has_kept_them_from_its_set_up(tmp_path, kept):
    held = []

    def build(parameters: list[nn.Parameter]) -> optim.Optimizer:
        optimizer = optim.AdamW(parameters)
        held.append(optimizer.state if kept == "the state" else optimizer.state[parameters[2]])
        return optimizer

    host = Host(tmp_path, build)
    host.take_step()
    workload.flip(host.moment())
    assert host.compute()[0] != host.trainer.known.digest


@pytest.mark.parametrize("written", ["weights", "a moment"])
def test_what_on_step_writes_is_a_part_of_the_update(tmp_path, device, written: str):
    def on_step(commit) -> None:
        if commit.step == 3:
            weights = host.model[2]
            tensor = weights if written == "weights" else host.optimizer.state[weights]["exp_avg"]
            tensor.data.mul_(2)

    host = Host(tmp_path, device=device, on_step=on_step)
    for _ in range(4):
        digest, total = host.compute()
        applied = host.apply(total)
        assert (applied.before, applied.after) == (digest, host.trainer.state.digest().wait())


def test_an_optimizer_is_pickled_without_a_trace_of_the_watch(tmp_path):
    host = Host(tmp_path)
    host.take_step()
    state = pickle.loads(pickle.dumps(host.optimizer)).state
    assert (type(state), len(state)) == (defaultdict, len(host.model))
