"""What tells this process's job from earlier ones: when it began, and which script it runs.

The leader lets only a job that began after a run's end take it up again, and after a finish or a
halt only with a changed script. It also refuses a host whose code is not that of the live hosts.
"""

import ast
import hashlib
import json
import multiprocessing
import os
import sys
import threading
import time
import warnings
from collections.abc import Iterator
from concurrent import futures
from contextlib import suppress
from importlib.machinery import SourceFileLoader
from itertools import islice
from pathlib import Path
from types import FrameType

from spareline import timeouts
from spareline._native import UnavailableError
from spareline.heuristics import Check, host_locals
from spareline.source import loaded, script

# These belong to the machine, or are another name of the main module.
_NOT_THE_SCRIPTS = ("sitecustomize", "usercustomize", "__mp_main__")
_LAUNCH = "SPARELINE_LAUNCHED_AT"
_RANK_OPTIONS = ("--local-rank=", "--local_rank=")
_CONFIGURATION_SUFFIXES = (".toml", ".yaml", ".yml")
# A spare's workers get no batches, but have loaded their code after this long.
_WORKER_START_S = 300
# A dataset may lie beside the script, so only this many files and folders are looked at.
_ENTRIES_MAX = 3000
# The kernel stamps files by a clock that moves in ticks.
_FILE_CLOCK_LAG_S = 0.05
_PACKAGE = Path(__file__).resolve().parents[1]

_imported_at = time.monotonic()
# Argument parsers may take from `sys.argv` what they have read.
_command_line = sys.argv[1:]
_loaded, _reloads = loaded.watch()
#: Each file as it was loaded. It may be edited while this process still runs the old code.
_sources: dict[str, tuple[Path, bytes]] = {}
#: The modules that may run other code than their entry in `_sources`.
_unknown: set[str] = set()
#: The digests that `describe` has given last.
_described: list[tuple[list[tuple[str, int]], list[int]]] = []


def describe() -> tuple[float, list[tuple[str, int]], list[int]]:
    """The age of this process in seconds, a digest of each module, and one of each `Trait`."""
    read_modules()
    _read_later_imports()
    _read_nameless_files()
    _refuse_unknown_code()
    modules = _modules()
    skipped = [check.value for check in Check if not check.is_on]
    code: list[object] = [skipped, sorted(host_locals)]
    if not Check.SAME_SCRIPT.is_on:
        modules, code = [], [*code, modules]
    _refuse_edits_since_launch(modules)
    traits = [_digest(repr(it).encode()) for it in (code, _arguments(), _files())]
    _described[:] = [(modules, traits)]
    return _age_s(), modules, traits


def identity() -> list[object]:
    """Covers the script's own code as far as it is known by now, its arguments and their files."""
    # A sharded model's host has joined before its script imported all that it needs.
    modules, traits = _described[0] if _described else describe()[1:]
    own = [it for it in modules if not it[0].startswith("torch.")]
    texts = [*_loaded.copy().values(), *(text for _, text in _reloads)]
    return [own, traits, sorted(map(_digest, texts))]


def command_digest() -> int:
    """Covers the main module, the arguments and the files of settings that they name."""
    source = _sources["__main__"][1] if "__main__" in _sources else b""
    return _digest(repr((source, _arguments(), _files())).encode())


def _arguments() -> list[str]:
    return [it for it in _command_line if not it.startswith(_RANK_OPTIONS)]


def note_warm() -> None:
    """Records the code with which this launcher's hosts train, for those that it starts later."""
    from spareline.process.background import (
        in_background,  # Its exit handler must run before PyTorch's.
    )

    _refuse_unknown_code()
    if (record := _launch_record()) and not _modules_at_launch():
        # The store or the data may be mounted under the script's folder, and may hang.
        found: list[tuple[str, int]] = []
        listing = in_background("listing of code", lambda: found.extend(_files_beside_script()))
        futures.wait([listing], timeouts.LIST_CODE_S)
        digests = dict(found.copy()) | dict(_modules())
        with suppress(OSError):
            record.write_text(json.dumps({os.environ[_LAUNCH]: digests}))


def _refuse_unknown_code() -> None:
    for name, (file, source) in _sources.items() if Check.SAME_SCRIPT.is_on else ():
        if name in _unknown or _loaded.get(os.path.abspath(file), source) != source:
            raise UnavailableError(
                f"the script's module `{name}` was written while this process was starting, so it "
                "is not known which code the process runs\n\n"
                "hint: start the process again. If it, or the shell that starts it, writes the "
                "module each time, import spareline before the module, and write the module before "
                "the loop; if the module does not affect training, call "
                'spareline.skip_checks("same-script")'
            )


def _refuse_edits_since_launch(modules: list[tuple[str, int]]) -> None:
    """The leader takes new code once all hosts have gone, but a crash of all is no new job."""
    first = _modules_at_launch()
    for name, digest in modules:
        if first.get(name, digest) != digest:
            raise _edited(name)


def _edited(name: str) -> UnavailableError:
    return UnavailableError(
        f"the script's module `{name}` is not the same as when this job began\n\n"
        "hint: put the file back as it was; or, to train on with the new code, stop the "
        "run and start the job again; if the module does not affect training, call "
        'spareline.skip_checks("same-script")'
    )


class LaterLoads:
    """Keeps code that has been edited since the host joined out of its gradients and its verdicts.

    A pass may import a module, and a loader's worker that is not forked reads all files again. A
    module that is reloaded changes for every later pass, wherever that has happened.
    """

    def __init__(self) -> None:
        self._loaded_before = len(_loaded)
        self._reloads_in_set_up = len(_reloads)
        #: How many batches this host has begun since it first saw each such worker.
        self._workers: dict[int | None, int] = {}
        #: Other modules may be generated while workers start, as those of `torch.compile` are.
        self._imported = {name for name in list(sys.modules) if not name.startswith("torch.")}
        self._batch_began: float | None = None
        #: The files that were written and loaded for one batch, so the script generates them.
        self._generated: set[str] = set()

    def begin_batch(self) -> None:
        self._loaded_before, self._batch_began = len(_loaded), time.monotonic()
        self._workers = {pid: batches + 1 for pid, batches in self._workers.items()}

    def refuse_edits(self) -> None:
        workers = (it.pid for it in multiprocessing.active_children() if not _is_forked(it))
        earlier = self._workers
        self._workers = {pid: earlier.get(pid, 0) for pid in workers}
        texts = dict(islice(_loaded.copy().items(), self._loaded_before, None))
        texts.update(_reloads[self._reloads_in_set_up :])
        later = self._new_files(texts) if texts else []
        # Workers take turns, so after as many batches each has loaded its code.
        young = [pid for pid, batches in self._workers.items() if batches <= len(self._workers)]
        if young:
            for file, _ in _sources.values():
                with suppress(OSError):
                    texts.setdefault(os.path.abspath(file), file.read_bytes())
        for name, (file, source) in _sources.items() if texts and Check.SAME_SCRIPT.is_on else ():
            if texts.get(os.path.abspath(file), source) != source:
                raise _edited(name)
        if later and Check.SAME_SCRIPT.is_on:
            _refuse_edits_since_launch(later)
        ages = {pid: _process_age_s(pid) for pid in young}
        starting = [age for pid, age in ages.items() if pid not in earlier or age < _WORKER_START_S]
        if starting and Check.SAME_SCRIPT.is_on:
            _refuse_writes_since(max(starting), self._imported)

    def _new_files(self, texts: dict[str, bytes]) -> list[tuple[str, int]]:
        new = texts.keys() - {os.path.abspath(file) for file, _ in _sources.values()}
        if self._batch_began is not None:
            age_s = time.monotonic() - self._batch_began + _FILE_CLOCK_LAG_S
            self._generated |= {it for it in new if _was_written_within(Path(it), age_s)}
        named = ((_file_name(path), texts[path]) for path in new - self._generated)
        return [(name, _digest(text)) for name, text in named if name]


def _refuse_writes_since(age_s: float, names: set[str]) -> None:
    """A worker that began so long ago may have loaded an edit that has been taken back since."""
    for name, (file, _) in _sources.items():
        if name in names and _was_written_within(file, age_s):
            raise UnavailableError(
                f"the script's module `{name}` was written while a loader's worker was starting, "
                "so it is not known which code that runs\n\n"
                "hint: start the process again; if the module does not affect training, call "
                'spareline.skip_checks("same-script")'
            )


def _is_forked(process: object) -> bool:
    method = getattr(process, "_start_method", None) or multiprocessing.get_start_method(True)
    return method == "fork"


def _launch_record() -> Path | None:
    reports, machine = map(os.environ.get, ("SPARELINE_REPORTS", "SPARELINE_MACHINE"))
    has_launcher = reports and machine and _LAUNCH in os.environ
    return Path(str(reports)).with_name(f"{machine}.script") if has_launcher else None


def _modules_at_launch() -> dict[str, int]:
    if record := _launch_record():
        with suppress(OSError, ValueError, KeyError):
            return dict(json.loads(record.read_text())[os.environ[_LAUNCH]])
    return {}


def _modules() -> list[tuple[str, int]]:
    return [(name, _digest(source)) for name, (_, source) in sorted(_sources.items())]


def read_modules() -> None:
    """Call this as soon as possible after the script's imports."""
    for name in list(sys.modules):
        if name not in _NOT_THE_SCRIPTS and (file := script.source_file(name)):
            _read(name, file)


def _read(name: str, file: Path) -> None:
    if name not in _sources and file.suffix != ".so":
        with suppress(OSError, ValueError):
            text = _loaded.get(os.path.abspath(file))
            _sources[name] = file, file.read_bytes() if text is None else text
            if frame := _main_frame(file) if name == "__main__" else None:
                # Compiling is the last resort, since code with a NaN is equal to no other.
                is_as_read = text is not None and not was_written_since_start(file)
                is_known = is_as_read or _runs(frame, _sources[name][1])
            else:
                loader = getattr(sys.modules.get(name), "__dict__", {}).get("__loader__")
                was_missed = text is None and type(loader) is SourceFileLoader
                is_known = not (was_missed and was_written_since_start(file))
            if not is_known:
                _unknown.add(name)


def _main_frame(file: Path) -> FrameType | None:
    frame = sys._current_frames().get(threading.main_thread().ident or 0)
    while frame and (frame.f_code.co_name, Path(frame.f_code.co_filename)) != ("<module>", file):
        frame = frame.f_back
    return frame


def _runs(frame: FrameType, source: bytes) -> bool:
    with warnings.catch_warnings(action="ignore"), suppress(SyntaxError, ValueError):
        return compile(source, frame.f_code.co_filename, "exec", dont_inherit=True) == frame.f_code
    return False


def was_written_since_start(file: Path) -> bool:
    """This is all that can be said of a module that was loaded while nobody watched."""
    return _was_written_within(file, _age_s())


def _was_written_within(file: Path, age_s: float) -> bool:
    with suppress(OSError):
        # The kernel rounds the start of a process down to a hundredth of a second.
        return -1 < time.time() - file.stat().st_ctime < age_s - 0.01
    return False


def _read_later_imports() -> None:
    """Adds the modules beside the script that it has yet to import, as inside a function."""
    if "__main__" not in _sources:
        return
    folder, unread = _sources["__main__"][0].parent, list(_sources)
    while unread:
        file, source = _sources[unread.pop()]
        for name in _imports(source) if file.is_relative_to(folder) else ():
            path = folder.joinpath(*name.split("."))
            if name not in _sources and name not in sys.modules:
                _read(name, path / "__init__.py")
                _read(name, path.with_suffix(".py"))
                unread += [name] * (name in _sources)


def _read_nameless_files() -> None:
    """Adds those that have run without becoming a module, as by `exec` or `runpy`."""
    files = (getattr(it, "__dict__", {}).get("__file__") for it in list(sys.modules.values()))
    known = {os.path.abspath(it) for it in files if isinstance(it, str)}
    known |= {os.path.abspath(file) for file, _ in _sources.values()}
    for path, text in _loaded.copy().items():
        if path not in known and (name := _file_name(path)):
            _sources.setdefault(name, (Path(path), text))


def _file_name(path: str) -> str | None:
    """The same on all hosts. `None` unless it is beside the script, or an argument names it."""
    if (folder := _script_folder()) and (file := Path(path).resolve()).is_relative_to(folder):
        return None if file.is_relative_to(_PACKAGE) else f"./{file.relative_to(folder)}"
    values = (it.rpartition("=")[2] for it in _command_line)
    return next((it for it in values if os.path.abspath(it) == path), None)


def _script_folder() -> Path | None:
    return _sources["__main__"][0].resolve().parent if "__main__" in _sources else None


def _files_beside_script() -> Iterator[tuple[str, int]]:
    """The digests of what a pass may yet load by a computed name. The nearest come first."""
    folders, left = list(filter(None, [_script_folder()])), _ENTRIES_MAX
    for folder in folders:
        with suppress(OSError), os.scandir(folder) as entries:
            for entry in islice(entries, _ENTRIES_MAX // 10):
                if (left := left - 1) < 0:
                    return
                if entry.name.isidentifier() and entry.is_dir(follow_symlinks=False):
                    folders.append(Path(entry))
                elif entry.name.endswith(".py") and entry.is_file():
                    yield _file_name(entry.path) or entry.path, _digest(Path(entry).read_bytes())


def _imports(source: bytes) -> list[str]:
    names: list[str] = []
    with suppress(SyntaxError, ValueError, RecursionError):
        for node in ast.walk(ast.parse(source)):
            if isinstance(node, ast.Import):
                names += [alias.name for alias in node.names]
            elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
                names += [node.module, *(f"{node.module}.{alias.name}" for alias in node.names)]
    return names


def _files() -> list[bytes]:
    """The contents of the files of settings that the arguments name."""
    contents = []
    for argument in _command_line:
        if argument.endswith(_CONFIGURATION_SUFFIXES):
            with suppress(OSError, ValueError):
                contents.append(Path(argument.rpartition("=")[2]).read_bytes())
    return contents


def _age_s() -> float:
    """Importing PyTorch can take minutes, so the kernel is asked where that is possible."""
    return max(time.monotonic() - _imported_at, _process_age_s("self"))


def _process_age_s(pid: object) -> float:
    with suppress(OSError, AttributeError):
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
        if started := int(fields[19]) / os.sysconf("SC_CLK_TCK"):
            return time.clock_gettime(time.CLOCK_BOOTTIME) - started
    return 0


def _digest(data: bytes) -> int:
    return int.from_bytes(hashlib.sha256(data).digest()[:8])
