"""Every private name of PyTorch's that Spareline uses, and every patch that it applies.

No other module may use such a name, and a test holds them to that. So this is the file to read when
PyTorch has a new release.

Importing it refuses an unsupported version, and a PyTorch that lacks a name which training needs.
`check_sharding` does the same for the names of sharded models, whose modules are slow to import.
"""

import ctypes
import gc
import inspect
import sys
from collections import deque
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager
from copy import copy
from datetime import timedelta
from functools import partial, wraps
from importlib import import_module
from itertools import chain, repeat
from operator import attrgetter
from types import ModuleType, SimpleNamespace
from typing import Any, NamedTuple

import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed import distributed_c10d as c10d
from torch.optim import Optimizer

from spareline.errors import RestartRequired, refusal

#: The releases that are tested. pyproject.toml and the Makefile have the same bounds.
OLDEST, NEWEST = (2, 11), (2, 16)
RELEASE = tuple(map(int, torch.__version__.split(".")[:2]))

_optim = import_module("torch.optim.optimizer")


def _unsupported(cause: str) -> Exception:
    oldest, newest = (".".join(map(str, each)) for each in (OLDEST, NEWEST))
    return refusal(cause, f"install a release of PyTorch from {oldest} to {newest}")


def _require(owner: object, names: str) -> None:
    for name in names.split():
        if not hasattr(owner, name):
            where = getattr(owner, "__name__", type(owner).__name__)
            raise _unsupported(
                f"PyTorch {torch.__version__} has no `{where}.{name}`, which Spareline needs"
            )


def _check() -> None:
    if not OLDEST <= RELEASE <= NEWEST:
        raise _unsupported(
            f"Spareline uses private parts of PyTorch, and does not know {torch.__version__}"
        )
    _require(torch, "_foreach_add_ _foreach_copy_ _foreach_mul_ _foreach_norm _foreach_zero_")
    _require(torch, "_fused_adam_ _fused_adamw_")
    _require(torch._C, "_DisableTorchDispatch _current_graph_task_id")
    _require(torch._C, "_cuda_getCurrentRawStream" if torch.version.cuda else "")
    _require(Tensor, "_version _grad")
    _require(torch.autograd, "_profiler_enabled")
    _require(torch.autograd.Variable._execution_engine, "queue_callback")
    _module("torch.utils._python_dispatch", "_disable_current_modes")
    _module("torch.utils.data._utils.signal_handling", "_set_worker_signal_handlers")
    _module("torch.utils.data._utils.signal_handling", "_error_if_any_worker_fails")
    _require(nn.Module(), "_buffers _parameters _non_persistent_buffers_set")
    fields = SimpleNamespace(__name__="Optimizer", **Optimizer.__annotations__)
    _require(fields, "_optimizer_step_pre_hooks _optimizer_step_post_hooks")
    _require(_optim, "_global_optimizer_pre_hooks _global_optimizer_post_hooks")
    _require(dist.ProcessGroup, "_register_backend _set_default_backend")
    _require(dist.ProcessGroupGloo, "_Options")
    _require(dist.ProcessGroupGloo._Options, "_devices _timeout")  # type: ignore[attr-defined]
    _require(c10d, "_new_process_group_helper _world")
    _require(c10d._world, "pg_map pg_backend_config pg_coalesce_state")
    _require(torch._C._distributed_c10d, "_create_work_from_future")


def check_sharding() -> None:
    """Also imports what takes seconds to import, which a spare should do before it is needed."""
    _module("torch._dynamo.trace_rules", "get_tensor_method")
    _module("torch._guards", "TracingContext")
    _require(dist.ProcessGroup, "_start_coalescing _end_coalescing _device_types _get_backend")
    _require(c10d, "_check_p2p_op_list _coalescing_manager _object_to_tensor _tensor_to_object")
    _require(dist.Work, "_source_rank")

    fsdp = _module("torch.distributed.fsdp._fully_shard._fsdp_state", "FSDPState")
    _require(import_module("torch.distributed.fsdp").FSDPModule, "_get_fsdp_state")
    _module("torch.distributed._composable_state", "_module_state_mapping")
    state = fsdp.FSDPState()
    _require(state, "_is_root _state_ctx _training_state _auto_reshard_after_forward")
    if not hasattr(state, "_fsdp_param_group"):
        _require(state, "_fsdp_param_groups")

    tensor = _module("torch.distributed.tensor", "DTensor Shard")
    _require(tensor.DTensor, "_local_tensor _spec")
    _require(import_module("torch.distributed.device_mesh").DeviceMesh, "_get_root_mesh")
    _require(tensor.Shard, "_split_tensor")
    _module("torch.distributed.tensor._random", "_rng_tracker OffsetBasedRNGTracker")


def _module(name: str, names: str) -> Any:
    try:
        module = import_module(name)
    except ModuleNotFoundError as error:
        cause = f"PyTorch {torch.__version__} has no `{name}`, which Spareline needs"
        raise _unsupported(cause) from error
    _require(module, names)
    return module


_check()

# Tensors, modules and optimizers

foreach_add_ = torch._foreach_add_
foreach_copy_ = torch._foreach_copy_
foreach_mul_ = torch._foreach_mul_
foreach_norm = torch._foreach_norm
foreach_zero_ = torch._foreach_zero_
#: Leaves any dispatch mode for the length of a `with` block.
without_dispatch_modes = torch._C._DisableTorchDispatch
#: The same for `__torch_function__`, as that of `set_default_device`.
without_function_modes = torch._C.DisableTorchFunction

#: The folder of the code that calls a compiled function.
COMPILER_FOLDER = "_dynamo"
#: torch.compile and activation checkpointing add these to the names of a model's tensors.
WRAPPER_NAMES = {"_orig_mod", "_checkpoint_wrapped_module"}


def count_compilations() -> int:
    """It grows whenever torch.compile traces a frame."""
    utils = sys.modules.get("torch._dynamo.utils")
    return 0 if utils is None else int(utils.counters["frames"]["total"])


def current_stream_handle(gpu: int) -> int:
    return torch._C._cuda_getCurrentRawStream(gpu)


def is_in_backward() -> bool:
    """Whether autograd has called the present code. On a GPU it does so on a thread of its own."""
    return torch._C._current_graph_task_id() != -1


def is_profiling() -> bool:
    """Whether PyTorch's profiler is recording this thread."""
    return bool(torch.autograd._profiler_enabled())


def current_backward() -> int | None:
    """A number for the running backward pass, if `call_after_backward` works in it."""
    compiled = sys.modules.get("torch._dynamo.compiled_autograd")
    number = torch._C._current_graph_task_id()
    return None if number == -1 or (compiled and compiled.in_compiled_autograd_region) else number


def call_after_backward(function: Callable[[], None]) -> None:
    """It runs before `backward` returns, on the streams of the code that has called that."""
    torch.autograd.Variable._execution_engine.queue_callback(function)


def is_being_traced() -> bool:
    """Whether torch.compile itself is at work, and not only the code that it traces."""
    return torch._guards.TracingContext.try_get() is not None


def script_as_operator(function: object, name: str) -> None:
    """TorchScript knows PyTorch's functions by their identity."""
    _module("torch.jit._builtins", "_register_builtin")._register_builtin(function, f"aten::{name}")


def list_tensor_methods_for_compiler() -> None:
    """It does that once, and leaves out those that have been replaced by then."""
    import_module("torch._dynamo.trace_rules").get_tensor_method()


#: Autograd's count of the writes in place. It misses those through `.data` and numpy.
count_writes: Callable[[Tensor], int] = attrgetter("_version")
#: The names under which a tensor shows its gradient.
GRADIENT_ATTRIBUTES = "grad", "_grad"
#: A tensor's `grad`, past whatever stands in for that attribute.
gradient_of: Callable[[Tensor], Tensor | None] = vars(torch._C.TensorBase)["grad"].__get__


def drop_gradients(parameters: Iterable[Tensor]) -> None:
    """Sets each `grad` to `None`, without a Python call for each."""
    with torch._C.DisableTorchFunction():
        deque(map(vars(torch._C.TensorBase)["grad"].__set__, parameters, repeat(None)), maxlen=0)


def gradients_of(parameters: Iterable[Tensor]) -> list[Any]:
    """`gradient_of` each. A subclass would otherwise be asked about it, which takes far longer."""
    with torch._C.DisableTorchFunction():
        return list(map(gradient_of, parameters))


def never_compile(*functions: Callable[..., Any]) -> None:
    """Unlike `torch.compiler.disable`, this adds nothing to a call, and does not cover callees."""
    for each in functions:
        _module("torch._dynamo.eval_frame", "skip_code").skip_code(each.__code__)


def outside_modes() -> AbstractContextManager[object]:
    """Unlike in `without_dispatch_modes`, subclasses of tensors still work in this block."""
    block: AbstractContextManager[object] = torch.utils._python_dispatch._disable_current_modes()
    return block


def count_storage_users(storage: torch.UntypedStorage) -> int:
    """How many tensors are on this memory."""
    return int(torch._C._storage_Use_Count(storage._cdata)) - 1


def count_references(tensors: Iterable[Tensor]) -> list[int]:
    """Without the one that PyTorch holds while it uses a tensor, such as for a `grad`."""
    return [sys.getrefcount(each) - (each._use_count() > 1) for each in tensors]


def count_all_writes(tensors: Collection[Tensor]) -> list[int]:
    """A tensor from `torch.inference_mode` has no count, so only a digest shows a write to it."""
    with torch._C.DisableTorchFunction():
        try:
            return list(map(count_writes, tensors))
        except RuntimeError:
            return [0 if each.is_inference() else each._version for each in tensors]


def tables_of_weights(module: nn.Module) -> list[Any]:
    """Its tables of submodules and parameters themselves, which show a later change."""
    return [module._modules, module._parameters]


def lasting_class(module: nn.Module) -> type:
    """A lazy module takes another class in its first pass, even if it has been loaded before."""
    return getattr(type(module), "cls_to_become", None) or type(module)


def tables_of_wiring(module: nn.Module) -> list[Any]:
    return [module._modules, *hook_tables(module)]


def hook_tables(module: nn.Module) -> list[dict[int, Any]]:
    backward = module._backward_hooks, module._backward_pre_hooks
    return [*backward, module._forward_hooks, module._forward_pre_hooks]


def persistent_buffers(module: nn.Module) -> list[str]:
    return [key for key, _ in module._buffers.items() if key not in non_persistent_buffers(module)]


def count_buffers(modules: Iterable[nn.Module]) -> list[int]:
    return list(map(len, map(attrgetter("_buffers"), modules)))


def own_buffers(module: nn.Module) -> dict[str, Tensor | None]:
    """Unlike `named_buffers`, this includes those that are registered as `None`."""
    return module._buffers


#: What PyTorch and accelerate note on an optimizer about this process, such as a warning it gave.
OPTIMIZER_NOTES = frozenset(
    {
        "_opt_called",
        "_warned_capturable_if_run_uncaptured",
        "_need_device_dtype_check_for_fused",
        "_step_supports_amp_scaling",
        "_accelerate_step_called",
        "_is_overflow",
    }
)


def structure(module: nn.Module) -> dict[str, dict[Any, Any]]:
    """Copies of the module's own tables, by what they hold."""
    forward = {**module._forward_pre_hooks, **module._forward_hooks}
    return {
        "submodules": dict(module._modules.items()),
        "parameters": dict(module._parameters.items()),
        "buffers": dict(module._buffers.items()),
        "hooks": {**forward, **module._backward_pre_hooks, **module._backward_hooks},
    }


def gradient_hooks(parameter: Tensor) -> list[tuple[int, object]]:
    """Each with the number of its handle."""
    tables = parameter._backward_hooks, parameter._post_accumulate_grad_hooks
    return [each for table in tables for each in (table or {}).items()]


def all_gradient_hooks(parameters: Iterable[Tensor]) -> list[object]:
    with torch._C.DisableTorchFunction():
        tables = map(attrgetter("_backward_hooks", "_post_accumulate_grad_hooks"), parameters)
        return [*chain.from_iterable(map(dict.values, filter(None, chain.from_iterable(tables))))]


def count_gradient_hooks(parameters: Iterable[Tensor]) -> list[int]:
    with torch._C.DisableTorchFunction():
        return [
            len(it._backward_hooks or ()) + len(it._post_accumulate_grad_hooks or ())
            for it in parameters
        ]


def require_gradients(parameters: Iterable[Tensor]) -> list[bool]:
    """A subclass, or a mode such as that of `set_default_device`, would be asked about each."""
    with torch._C.DisableTorchFunction():
        return list(map(attrgetter("requires_grad"), parameters))


def is_own_note(key: str) -> bool:
    """Whether PyTorch sets an attribute of this name on a module or a parameter, on each host."""
    return "dynamo" in key or key in ("_flat_weights", "_flat_weight_refs")


def swap_own_tensors(first: nn.Module, second: nn.Module) -> None:
    for table in ("_parameters", "_buffers"):
        vars(first)[table], vars(second)[table] = vars(second)[table], vars(first)[table]


def non_persistent_buffers(module: nn.Module) -> set[str]:
    return module._non_persistent_buffers_set


def has_class_step(optimizer: Optimizer) -> bool:
    """Whether nothing but a scheduler has replaced this optimizer's `step`."""
    own = vars(optimizer).get("step")
    is_schedulers = hasattr(own, "_wrapped_by_lr_sched")
    return own is None or (is_schedulers and own.__wrapped__ is type(optimizer).step)


def note_step(optimizer: Optimizer) -> None:
    """Otherwise a scheduler warns that it is stepped before its optimizer."""
    vars(optimizer)["_opt_called"] = True


def fused_adam_(lists: Sequence[list[Tensor]], group: Mapping[str, Any]) -> None:
    """What a fused Adam or AdamW launches for tensors of one type, on one device."""
    *moving, maxima, steps = lists
    kernel: Any = torch._fused_adamw_ if group["decoupled_weight_decay"] else torch._fused_adam_
    settings = {key: group[key] for key in ("lr", "weight_decay", "eps", "amsgrad", "maximize")}
    settings["beta1"], settings["beta2"] = group["betas"]
    torch._foreach_add_(steps, 1)
    kernel(*moving, maxima if group["amsgrad"] else [], steps, **settings)


def mkl_square_roots() -> list[int] | None:
    """For `_native.Adam`. `None` if this PyTorch was built without MKL, or does not export it."""
    library = ctypes.CDLL(torch._C.__file__)
    functions = [getattr(library, it, None) for it in ("vmsSqrt", "MKL_Set_Num_Threads_Local")]
    addresses = [ctypes.cast(each or 0, ctypes.c_void_p).value or 0 for each in functions]
    return addresses if all(addresses) else None


def takes_step_hooks(optimizer: Optimizer) -> bool:
    return hasattr(optimizer, "_optimizer_step_pre_hooks")


def step_hooks(optimizer: Optimizer) -> list[Callable[..., Any]]:
    tables = optimizer._optimizer_step_pre_hooks, optimizer._optimizer_step_post_hooks
    return [hook for table in tables for hook in table.values()]


@contextmanager
def wrapped_step_hooks(
    optimizers: Iterable[Optimizer], wrap: Callable[[Any], Any], but: object
) -> Iterator[None]:
    """Inside the block their own hooks and the global ones are wrapped, apart from `but`."""
    tables = [_optim._global_optimizer_pre_hooks, _optim._global_optimizer_post_hooks]
    for each in optimizers:
        tables += [each._optimizer_step_pre_hooks, each._optimizer_step_post_hooks]
    saved = [dict(table) for table in tables]
    for table in tables:
        table.update({key: wrap(hook) for key, hook in table.items() if hook != but})
    try:
        yield
    finally:
        for table, hooks in zip(tables, saved, strict=True):
            table.clear()
            table.update(hooks)


def has_global_step_hooks() -> bool:
    return bool(_optim._global_optimizer_pre_hooks or _optim._global_optimizer_post_hooks)


def after_worker_signal_handlers(then: Callable[[], None]) -> None:
    """If this process becomes a loader's worker, `then` follows the signal handlers of PyTorch."""
    module: Any = import_module("torch.utils.data._utils.signal_handling")
    set_handlers = module._set_worker_signal_handlers

    def set_both() -> None:
        set_handlers()
        then()

    module._set_worker_signal_handlers = set_both


def on_dead_worker(handle: Callable[[RuntimeError], None]) -> None:
    """`handle` gets the error that PyTorch's handler of SIGCHLD would raise."""
    module: Any = import_module("torch.utils.data._utils.signal_handling")
    raise_if_dead = module._error_if_any_worker_fails

    def check() -> None:
        try:
            raise_if_dead()
        except RuntimeError as error:
            handle(error)

    module._error_if_any_worker_fails = check


def forget_iterator(loader: object) -> None:
    """Otherwise the copy of a DataLoader would share the original's persistent workers."""
    vars(loader)["_iterator"] = None


# Gloo and NCCL


@contextmanager
def without_cpp_warnings() -> Iterator[None]:
    """TORCH_CPP_LOG_LEVEL sets the same variable, but only when PyTorch is imported."""
    level = ctypes.c_int.in_dll(ctypes.CDLL("libc10.so"), "FLAGS_caffe2_log_level")
    former, level.value = level.value, max(level.value, 2)
    try:
        yield
    finally:
        level.value = former


def connect_gloo(store: dist.Store, rank: int, size: int, timeout: timedelta, *devices: Any) -> Any:
    gloo: Any = dist.ProcessGroupGloo
    options = gloo._Options()
    options._timeout, options._devices = timeout, list(devices)
    return gloo(store, rank, size, options)


@contextmanager
def as_one_batch(group: dist.ProcessGroup, device: torch.device) -> Iterator[None]:
    """NCCL launches the block's sends and receives together. The current stream waits for them."""
    getattr(group, START_BATCH)(device)
    try:
        yield
    finally:
        work = getattr(group, END_BATCH)(device)
    work.wait()


def count_interfaces(gloo: Any) -> int:
    return len(gloo.options._devices)


def set_timeout(nccl_options: Any, timeout: timedelta) -> None:
    nccl_options._timeout = timeout


def nccl_communicator(nccl: Any) -> ctypes.c_void_p:
    return ctypes.c_void_p(nccl._comm_ptr())


def group_of(backend: Any, kind: Any, store: dist.Store, devices: list[str]) -> dist.ProcessGroup:
    """A process group that has only this backend, and that torch.distributed does not know of."""
    group = dist.ProcessGroup(store, backend.rank(), backend.size())
    for device in devices:
        group._register_backend(torch.device(device), kind, backend)
    group._set_default_backend(kind)
    return group


# Process groups that are written in Python

#: Two collectives, and the two calls around a batch, that are private methods of a process group.
FLAT_COLLECTIVES = "_allgather_base _reduce_scatter_base"
START_BATCH, END_BATCH = "_start_coalescing", "_end_coalescing"


class Work(dist.Work):
    """A `Work` that stands for another."""

    def __init__(self, work: dist.Work) -> None:
        super().__init__()
        self.inner = work

    def source_rank(self) -> int:
        return self.inner._source_rank()

    _source_rank = source_rank


class ProcessGroup(dist.ProcessGroup):
    """Answers what PyTorch asks of a group's backends. The real ones last only until a fault."""

    def __init__(self, rank: int, size: int, names: Mapping[str, str], timeout: timedelta) -> None:
        """`names` has the backend for each type of device."""
        super().__init__(rank, size)
        self._backend_names, self._backend_timeout = names, timeout

    @property
    def _device_types(self) -> list[torch.device]:
        return [torch.device(device) for device in self._backend_names]

    def _get_backend(self, device: torch.device) -> Any:
        name = self._backend_names[torch.device(device).type]
        return SimpleNamespace(
            name=lambda: name,
            options=SimpleNamespace(_timeout=self._backend_timeout),
            supports_coalescing=name != "gloo",
            supports_splitting=True,
            supports_tensor_alloc=lambda _: False,
        )

    get_backend = _get_backend

    def abandon_batch(self) -> None:
        """An exception leaves `batch_isend_irecv` with this group marked as coalescing.

        PyTorch would then collect every later all-reduce for that batch, and never run it.
        """
        c10d._world.pg_coalesce_state.pop(self, None)


def finished_work(result: list[Tensor]) -> dist.Work:
    future: torch.futures.Future[Any] = torch.futures.Future()
    future.set_result(result)
    return torch._C._distributed_c10d._create_work_from_future(future)


@contextmanager
def as_default_group(group: ProcessGroup) -> Iterator[None]:
    """torch.distributed counts as initialized meanwhile, even if it is not."""
    earlier = dist.group.WORLD
    dist.group.WORLD, c10d._world.pg_map[group] = group, (group.name(), dist.HashStore())
    try:
        yield
    finally:
        dist.group.WORLD = earlier
        del c10d._world.pg_map[group]


def redirect_new_groups(backend: str, on_request: Callable[[str, Any, Any], None]) -> None:
    """Patches torch.distributed to create every process group with this registered backend.

    `on_request` first gets the backend's name, the timeout and the options that were asked for.
    """
    original = c10d._new_process_group_helper

    def new_group(*args: Any, **kwargs: Any) -> Any:
        bound = inspect.signature(original).bind(*args, **kwargs)
        given = bound.arguments
        name = given["backend"]
        if name == "fake":  # It stands for a mesh dimension that never communicates.
            return original(*args, **kwargs)
        on_request(name, given.get("timeout"), given.get("backend_options"))
        # With a device, PyTorch would connect now, when the other ranks may be far past this line.
        given.update(backend=backend, device_id=None)
        group, store = original(*bound.args, **bound.kwargs)
        if isinstance(group, ProcessGroup):
            assert store is not None
            c10d._world.pg_map[group] = (name, store)
            c10d._world.pg_backend_config[group] = str(dist.BackendConfig(name))
        return group, store

    c10d._new_process_group_helper = new_group
    # Newer versions attach a flight recorder to each group's backend, which these groups lack.
    c10d._maybe_attach_flight_recorder = lambda *_, **__: None


def wrap_object_codec(pack: Callable[..., Any], unpack: Callable[..., Any]) -> None:
    """Every object collective calls these two. Each gets PyTorch's own function first."""
    module: Any = c10d
    module._object_to_tensor = partial(pack, c10d._object_to_tensor)
    module._tensor_to_object = partial(unpack, c10d._tensor_to_object)


def batch_sends() -> None:
    """Patches PyTorch 2.11, whose `batch_isend_irecv` makes no batch on a subclass of a group.

    On NCCL each rank's send would then wait for a receive that is queued behind its peer's send.
    """
    original = c10d.batch_isend_irecv
    if "type" not in original.__code__.co_names:
        return

    @wraps(original)
    def batched(p2p_op_list: list[dist.P2POp]) -> list[dist.Work]:
        c10d._check_p2p_op_list(p2p_op_list)
        group, device = p2p_op_list[0].group or dist.group.WORLD, p2p_op_list[0].tensor.device
        if not (isinstance(group, ProcessGroup) and group.get_backend(device).supports_coalescing):
            return original(p2p_op_list)
        with c10d._coalescing_manager(group, device, async_ops=True) as batch:
            original(p2p_op_list)
        return list(batch.works)

    # The script and its libraries may have imported the function by name.
    for module in list(sys.modules.values()):
        if type(module) is ModuleType and vars(module).get(original.__name__) is original:
            setattr(module, original.__name__, batched)


# PyTorch's own process groups

_REDUCTIONS = "allreduce_", "allreduce_coalesced_"
_GATHERS = "allgather_ _allgather_base_ allgather_coalesced_ allgather_into_tensor_coalesced_"


#: Each of these takes from a tenth of a second to several seconds.
SLOW_IMPORTS = (
    *("torch", "torch._dynamo", "torch.distributed.tensor", "torch.distributed.fsdp"),
    *("torch.distributed.checkpoint", "torch.distributed.pipelining"),
)
HAS_NATIVE_GROUPS = hasattr(dist.ProcessGroup, "register_pre_hook") and RELEASE >= (2, 16)


def check_native_groups() -> None:
    if not HAS_NATIVE_GROUPS:
        raise refusal(
            f"native process groups need PyTorch 2.16, but this is {torch.__version__}",
            'upgrade PyTorch, or pass process_groups="proxy" to spareline.init_process_group()',
        )
    _require(c10d, "_register_pg_in_world")
    _require(dist.Backend, "_plugins _ensure_backend_registered")
    _require(torch.library.Library, "_destroy")


def after_new_groups(watch: Callable[[Any, str, tuple[int, ...]], None]) -> None:
    """`watch` gets each new group that communicates, with its backend's name and its ranks."""
    module: Any = c10d
    register, create = module._register_pg_in_world, module._new_process_group_helper

    def register_and_watch(pg: Any, **given: Any) -> None:
        register(pg, **given)
        if (ranks := given.get("rank_mapping")) and given["backend_name"] != "fake":
            watch(pg, given["backend_config"], tuple(sorted(ranks, key=ranks.get)))

    def create_and_watch(size: int, rank: int, ranks: list[int], *args: Any, **given: Any) -> Any:
        known = set(c10d._world.pg_map)
        group, store = create(size, rank, ranks, *args, **given)
        is_new = isinstance(group, dist.ProcessGroup) and group not in known
        if is_new and c10d._world.pg_map[group][0] != "fake":
            watch(group, c10d._world.pg_backend_config[group], tuple(ranks or range(size)))
        return group, store

    # A split has its ranks when it is registered, and any other group only later.
    module._register_pg_in_world = register_and_watch
    module._new_process_group_helper = wraps(create)(create_and_watch)


def wrap_group_methods(names: str, wrap: Callable[[str, Any], Callable[..., Any]]) -> None:
    """For calls from Python on any of PyTorch's own groups. `wrap` gets a name and its method."""
    for name in names.split():
        setattr(dist.ProcessGroup, name, wrap(name, getattr(dist.ProcessGroup, name)))


def create_gloo_by(connect: Callable[[dist.Store, int, int], Any]) -> None:
    """`connect` gets a store, a rank and a size, and returns a `ProcessGroupGloo`."""

    def create(given: Any, _: object) -> Any:
        gloo = connect(given.store, given.group_rank, given.group_size)
        gloo.options.global_ranks_in_group = given.global_ranks_in_group
        gloo.options.group_name = given.group_id
        return gloo

    backends: Any = dist.Backend
    backends._ensure_backend_registered("gloo")
    backends._plugins["GLOO"] = backends._plugins["GLOO"]._replace(creator_fn=create)


def fix_timeouts(timeout: timedelta) -> None:
    """Gives every later process group this timeout, whatever the script asks for."""
    module: Any = c10d
    create = module._new_process_group_helper

    @wraps(create)
    def create_patiently(*args: Any, **given: Any) -> Any:
        return create(*args, **given | {"timeout": timeout})

    def split_patiently(_: str, split: Any) -> Callable[..., Any]:
        return lambda *args, **given: split(*args, **given | {"timeout": timeout})

    module._new_process_group_helper = create_patiently
    wrap_group_methods("split_group", split_patiently)
    wrap_group_methods("set_timeout", lambda *_: lambda *_, **__: None)


def has_failed(gloo_work: dist.Work) -> bool:
    with without_cpp_warnings():  # It is deprecated, but nothing else asks without waiting.
        return not gloo_work.is_success()


@contextmanager
def rewriting_collectives(rewrite: Callable[[str, Any, Any, Any], Any]) -> Iterator[None]:
    """Passes each all-reduce and all-gather through `rewrite`, also those that C++ code makes.

    It gets the name, the group, the arguments and the options, and returns the arguments to use.
    """
    library, key = torch.library.Library("c10d", "IMPL"), torch._C.DispatchKey.BackendSelect

    def kernel(name: str, keys: Any, *args: Any) -> Any:
        group, options = args[1 if name in _REDUCTIONS else 2], None
        if name in _REDUCTIONS:
            kind = dist.ReduceOp.RedOpType(args[2].op())
            options = SimpleNamespace(reduceOp=SimpleNamespace(op=kind))
        args = rewrite(name, dist.ProcessGroup.unbox(group), args, options)
        return getattr(torch.ops.c10d, name).default.redispatch(keys.remove(key), *args)

    try:
        for name in *_REDUCTIONS, *_GATHERS.split():
            library.impl(name, partial(kernel, name), key.name, with_keyset=True)
        yield
    finally:
        library._destroy()


# DTensor

_FLOAT8_SCALE = "_precomputed_scale"


def local_tensor(tensor: Tensor) -> Tensor:
    """Unlike `to_local`, this gives the same object each time, and records nothing for autograd.

    Any other tensor than a DTensor is its own local tensor. For float8 all-gather, torchao wraps
    the values once more.
    """
    piece: Any = getattr(tensor, "_local_tensor", tensor)
    values: Tensor = piece._tensor if hasattr(piece, _FLOAT8_SCALE) else piece
    return values


def detached_local_tensor(tensor: Tensor) -> Tensor:
    piece: Any = getattr(tensor, "_local_tensor", tensor)
    values: Tensor = piece._tensor if hasattr(piece, _FLOAT8_SCALE) else piece
    return values.detach()


def float8_weights(parameters: Iterable[Tensor]) -> list[Tensor]:
    pieces = (getattr(each, "_local_tensor", each) for each in parameters)
    return [each for each in pieces if hasattr(each, _FLOAT8_SCALE)]


def forget_float8_scales(weights: Iterable[Any]) -> None:
    """The next all-gather then computes them again."""
    for each in weights:
        setattr(each, _FLOAT8_SCALE, None)


#: Unlike the property `placements`, this is no Python call.
placements_of = attrgetter("_spec.placements")


def have_own_placements(parameters: Sequence[Tensor]) -> bool:
    """Whether all are DTensors, each with a gradient that is placed as it is."""
    try:
        found = list(map(placements_of, gradients_of(parameters)))
        return found == list(map(placements_of, parameters))
    except AttributeError:
        return False


def awaited(tensor: Tensor) -> Tensor:
    """Waits for the result of a functional collective, whose wrapper has no memory of its own."""
    module = sys.modules.get("torch.distributed._functional_collectives")
    is_pending = module is not None and isinstance(tensor, module.AsyncCollectiveTensor)
    return tensor.wait() if is_pending else tensor  # type: ignore[attr-defined]


def has_own_dispatch(tensor: Tensor) -> bool:
    """Whether it is of a subclass whose memory need not hold its values."""
    return type(tensor).__torch_dispatch__ is not Tensor.__torch_dispatch__


def is_made_of_tensors(tensor: Tensor) -> bool:
    """As a quantized one is made of codes and scales."""
    return hasattr(tensor, "__tensor_flatten__")


def local_tensors(tensors: Iterable[Tensor]) -> list[Tensor]:
    pieces: list[Any] = [getattr(each, "_local_tensor", each) for each in tensors]
    if set(map(type, pieces)) <= {Tensor, nn.Parameter}:
        return pieces
    return [each._tensor if hasattr(each, _FLOAT8_SCALE) else each for each in pieces]


def sharded_like(dtensor: Any, piece: Tensor) -> Tensor:
    """`from_local` would build a new spec, which each operator then compares field by field."""
    sharded: Tensor = type(dtensor)(piece, dtensor._spec, requires_grad=False)
    return sharded


def is_shard(placement: Any) -> bool:
    """Also for a strided shard, whose class is private."""
    return hasattr(placement, "_split_tensor")


def split(placement: Any, tensor: Tensor, ranks: int) -> Sequence[Tensor]:
    shards: Sequence[Tensor] = placement._split_tensor(tensor, ranks, with_padding=False)[0]
    return shards


def keep_dtensor_rng_on_own_gpu() -> None:
    """PyTorch guesses a rank's GPU from its number, which here counts only within its group."""
    from torch.distributed.tensor import _random

    guess: Any = getattr(_random, "_resolve_device", None)

    def resolve(device_mesh: Any) -> Any:
        if device_mesh.device_type != "cuda":
            return guess(device_mesh)
        return torch.device("cuda", torch.cuda.current_device())

    _random._resolve_device = resolve


def start_dtensor_rng(mesh: Any) -> None:
    """The first random DTensor operation on a GPU would broadcast rank 0's generator.

    In a pass only a new rank would do that, and wait for ever. Each pass is seeded anyway.
    """
    from torch.distributed.tensor import _random

    if mesh.device_type == "cuda" and _random._rng_tracker is None:
        _random._rng_tracker = _random.OffsetBasedRNGTracker(mesh, run_state_sync=False)


# FSDP2

_FSDP_SETTINGS = (
    "_auto_reshard_after_forward",
    "all_reduce_grads",
    "is_last_backward",
    "manual_backward_finalization",
    "post_forward_mesh_info",
    "reduce_grads",
    "reshard_after_backward",
)


class FsdpGroup(NamedTuple):
    """Parameters that FSDP2 gathers together."""

    parameters: int
    mesh: Any
    #: `mesh`, and the one to which they are resharded after the forward pass.
    meshes: set[Any]
    #: This rank among the `size` ranks whose gradients are averaged.
    rank: int
    size: int
    #: What the sum of their gradients is divided by.
    divisor: float


def fsdp_modules(model: nn.Module) -> list[Any]:
    from torch.distributed.fsdp import FSDPModule

    return [module for module in model.modules() if isinstance(module, FSDPModule)]


def fsdp_shards(model: nn.Module) -> dict[int, Tensor]:
    """Each shard, under the identity of any gathered parameter that FSDP2 puts in its place."""
    modules = fsdp_modules(model) if "torch.distributed.fsdp" in sys.modules else []
    groups = [group for each in modules for group in _param_groups(each._get_fsdp_state())]
    return {
        id(gathered): each.sharded_param
        for group in groups
        for each in group.fsdp_params
        for name in ("_unsharded_param", "_sharded_post_forward_param")
        if (gathered := getattr(each, name, None)) is not None
    }


def resharding(modules: Iterable[Any]) -> Callable[[], None]:
    """The result does what `reshard` on each would. It costs little if nothing is gathered."""
    groups = [group for each in modules for group in _param_groups(each._get_fsdp_state())]

    def reshard() -> None:
        for group in groups:
            if not group.is_sharded:
                group.reshard()

    return reshard


def fsdp_groups(model: nn.Module) -> Iterator[FsdpGroup]:
    for module in fsdp_modules(model):
        for group in _param_groups(module._get_fsdp_state()):
            info = group.mesh_info
            meshes = {info.mesh, (group.post_forward_mesh_info or info).mesh}
            shard = getattr(info, "shard_mesh_rank", 0)
            shards = getattr(info, "shard_mesh_size", 1)
            replica = getattr(info, "replicate_mesh_rank", 0)
            replicas = getattr(info, "replicate_mesh_size", 1)
            rank, size = replica * shards + shard, replicas * shards
            divisor = group.gradient_divide_factor or size
            yield FsdpGroup(len(group.fsdp_params), info.mesh, meshes, rank, size, divisor)


class FsdpWeights:
    """Parameters that FSDP2 gathers together, for a rank that does so without a forward pass."""

    def __init__(self, group: Any) -> None:
        self._group, self.device = group, group.device
        self.process_group = group.mesh_info.shard_process_group
        self.ranks = set(dist.get_process_group_ranks(self.process_group))

    @property
    def is_sharded(self) -> bool:
        return bool(self._group.is_sharded)

    @property
    def is_in_use(self) -> bool:
        return bool(self._group._training_state.name == "FORWARD")

    @contextmanager
    def before_gathering(self, hook: Callable[[], None]) -> Iterator[None]:
        group, unshard = self._group, self._group.unshard

        def hooked(*args: Any, **kwargs: Any) -> None:
            if group._all_gather_result is None and not group.is_unsharded:
                hook()
            unshard(*args, **kwargs)

        group.unshard = hooked
        try:
            yield
        finally:
            del group.unshard

    def gather_as_in_forward(self) -> None:
        group = self._group
        group.lazy_init()
        group.unshard()
        group.wait_for_unshard()
        with group.use_training_state(type(group._training_state).FORWARD):
            group.reshard()

    def reshard(self) -> None:
        self._group.wait_for_unshard()  # They may have been prefetched.
        self._group.reshard()


def all_fsdp_weights() -> list[FsdpWeights]:
    """Those of all of the process's models, such as a teacher's, in the order of their sharding."""
    from torch.distributed._composable_state import _module_state_mapping
    from torch.distributed.fsdp import FSDPModule

    states = (it._get_fsdp_state() for it in _module_state_mapping if isinstance(it, FSDPModule))
    groups = dict.fromkeys(group for state in states for group in _param_groups(state))
    return [FsdpWeights(it) for it in groups if hasattr(it.mesh_info, "shard_process_group")]


def fsdp_phases(modules: Iterable[Any]) -> set[str]:
    """Where FSDP2's modules are in their pass: IDLE, FORWARD, PRE_BACKWARD or POST_BACKWARD."""
    states = [module._get_fsdp_state() for module in modules]
    groups = [group for state in states for group in _param_groups(state)]
    return {each._training_state.name for each in states + groups}


def reset_fsdp(modules: Iterable[Any]) -> None:
    """Discards the state of a pass that an exception ended."""
    for module in modules:
        if not hasattr(module, "reset_iter_state"):
            raise RestartRequired("a pass was aborted, and this PyTorch cannot reset FSDP2")
        if module._get_fsdp_state()._is_root:
            module.reset_iter_state()


class FsdpSettings:
    """What `set_reshard_after_forward` and its relatives had set before the first pass.

    They decide which collectives a pass calls. A pass may change them, as a chunked loss does, so
    an old rank would otherwise begin with other settings than a new one, and both would hang.
    """

    def __init__(self, modules: Iterable[Any]) -> None:
        self._states = [module._get_fsdp_state() for module in modules]
        self._saved = [
            {name: getattr(holder, name) for name in _FSDP_SETTINGS if hasattr(holder, name)}
            for holder in self._holders()
        ]

    def reset(self) -> None:
        for holder, settings in zip(self._holders(), self._saved, strict=True):
            vars(holder).update(settings)
        for state in self._states:
            if state._is_root and state._auto_reshard_after_forward:
                # FSDP2 does this itself at the start of the first pass.
                for group in _param_groups(state):
                    group.post_forward_mesh_info = None

    def _holders(self) -> Iterator[Any]:
        # In the first pass all modules take over the context of their root, so roots come last.
        for state in reversed(self._states):
            yield from (state, state._state_ctx, *_param_groups(state))


def _param_groups(state: Any) -> list[Any]:
    groups = getattr(state, "_fsdp_param_groups", None)
    groups = [state._fsdp_param_group] if groups is None else groups
    return [group for group in groups if group is not None]


# Pipelines


class Pipelines:
    """The pipeline stages and schedules of this process, as they were before their first pass.

    In its first pass a stage learns its shapes from its neighbors. A new rank does that again, so
    its neighbors must too. PyTorch has no call for that, but all that it learns is in attributes.
    """

    def __init__(self) -> None:
        self._saved = [(each, _copy_containers(vars(each))) for each in _pipeline_objects()]

    def reset(self) -> None:
        for each, attributes in self._saved:
            vars(each).clear()
            vars(each).update(_copy_containers(attributes))


@contextmanager
def around_pipeline_steps(block: Callable[[], AbstractContextManager[None]]) -> Iterator[None]:
    """While this lasts, the `step` of every pipeline schedule runs inside `block()`."""

    def wrapped(step: Callable[..., Any]) -> Callable[..., Any]:
        @wraps(step)
        def in_block(*args: Any, **kwargs: Any) -> Any:
            with block():
                return step(*args, **kwargs)

        return in_block

    schedules = sys.modules.get("torch.distributed.pipelining.schedules")
    kinds = (schedules.PipelineScheduleSingle, schedules.PipelineScheduleMulti) if schedules else ()
    originals = {kind: kind.step for kind in kinds}
    try:
        for kind, step in originals.items():
            kind.step = wrapped(step)
        yield
    finally:
        for kind, step in originals.items():
            kind.step = step


def _pipeline_objects() -> list[Any]:
    if "torch.distributed.pipelining" not in sys.modules:
        return []
    schedules = _module("torch.distributed.pipelining.schedules", "_PipelineSchedule")
    stage = _module("torch.distributed.pipelining.stage", "_PipelineStageBase")
    kinds = (schedules._PipelineSchedule, stage._PipelineStageBase)
    return [each for each in gc.get_objects() if issubclass(type(each), kinds)]


def _copy_containers(value: Any) -> Any:
    """Copies dicts, lists and sets, and the plain records in them, but no tensors or modules."""
    if isinstance(value, dict):
        copied = copy(value)
        copied.update({key: _copy_containers(item) for key, item in value.items()})
        return copied
    if type(value) in (list, set):
        return type(value)(map(_copy_containers, value))
    if type(value).__module__ == "torch.distributed.pipelining._utils" and hasattr(
        value, "__dict__"
    ):
        copied = copy(value)
        if copied is not value:
            vars(copied).update(_copy_containers(vars(value)))
        return copied
    return value


# What the checks of a script ask


def has_scaled(scaler: torch.amp.GradScaler) -> bool:
    return getattr(scaler, "_scale", None) is not None


def has_scheduler(optimizer: Optimizer) -> bool:
    return hasattr(optimizer.step, "_wrapped_by_lr_sched")


def note_last_rates(scheduler: Any) -> None:
    """Makes `get_last_lr` give the rates that the optimizer has now."""
    rates = (group["lr"] for group in scheduler.optimizer.param_groups)
    scheduler._last_lr = [each.clone() if isinstance(each, Tensor) else each for each in rates]


def last_of_sequence(scheduler: Any) -> tuple[Any, int]:
    """The last scheduler of a `SequentialLR`, and the update at which it takes over."""
    return scheduler._schedulers[-1], max(scheduler._milestones, default=0)


def is_initialized(module: nn.Module) -> bool:
    """The heap may hold a module whose constructor has failed."""
    return "_buffers" in vars(module)


def root_mesh(mesh: Any) -> Any:
    return mesh._get_root_mesh()


def process_groups() -> list[dist.ProcessGroup]:
    return list(c10d._world.pg_map)
