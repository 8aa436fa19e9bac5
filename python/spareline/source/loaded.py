"""Keeps the text of each of the script's files as Python loaded it.

Minutes may pass before a host joins, and by then a file may hold other code than the host runs.
The launchers' `sitecustomize` loads this module by itself, so it imports nothing of the package.
"""

import os
import re
import sys
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from importlib.machinery import SourceFileLoader
from importlib.util import cache_from_source
from types import CodeType
from typing import Any

_STANDARD_LIBRARY = os.path.dirname(os.__file__) + os.sep
_LIBRARY_FOLDERS = {"site-packages", "dist-packages"}
_OPENED_MAX = 8
_RUNS_TEXT = re.compile(rb"\b(exec|run_path)\(")


def watch() -> tuple[dict[str, bytes], list[tuple[str, bytes]]]:
    """What has been loaded since the first call, by absolute path.

    That is the first text of each file, and each other text that a file had when it was reloaded.
    """
    load = SourceFileLoader.get_code
    # Another copy of this module may have been first.
    if kept := vars(SourceFileLoader).get("spareline_texts"):
        return kept[0], kept[1]
    texts: dict[str, bytes] = {}
    reloads: list[tuple[str, bytes]] = []

    # An audit hook slows down every `id`, and so `copy.deepcopy` and `torch.compile`, for good.
    watch_exec = cache(lambda: sys.addaudithook(_hook_for_exec(note)))

    def note(path: str, text: bytes) -> None:
        if _RUNS_TEXT.search(text):
            watch_exec()
        if texts.setdefault(key := os.path.abspath(path), text) != text:
            reloads.append((key, text))

    def get_code(loader: SourceFileLoader, fullname: str) -> CodeType | None:
        path = os.fspath(loader.get_filename(fullname))
        if _is_librarys(path):
            return load(loader, fullname)
        while True:
            text = _text(path)
            try:
                code = load(loader, fullname)
            except SyntaxError:
                texts.setdefault(os.path.abspath(path), text or b"")
                raise
            if text == _text(path):
                break
        if text is not None:
            note(path, text)
            # Another kind of loader may have a cache of its own, or decode the file.
            if type(loader) is SourceFileLoader and _may_have_stale_bytecode(path):
                return loader.source_to_code(text, path)
        return code

    for name, value in ("get_code", get_code), ("spareline_texts", (texts, reloads)):
        setattr(SourceFileLoader, name, value)
    if _may_run_text():
        watch_exec()
    return texts, reloads


def _may_run_text() -> bool:
    """By the script's files so far, or by an argument that a library may run as configuration."""
    files = (getattr(it, "__dict__", {}).get("__file__") for it in list(sys.modules.values()))
    own = (it for it in files if isinstance(it, str) and it.endswith(".py"))
    texts = (_text(it) or b"" for it in (*sys.argv[:1], *own) if not _is_librarys(it))
    return any(it.endswith(".py") for it in sys.argv[1:]) or any(map(_RUNS_TEXT.search, texts))


def _hook_for_exec(note: Callable[[str, bytes], None]) -> Callable[[str, tuple[Any, ...]], None]:
    """`exec` gets only a text, which is looked for in the Python files that were opened last."""
    opened: deque[tuple[str, int]] = deque(maxlen=_OPENED_MAX)
    compiled: dict[object, bytes] = {}
    #: Each file that a process has opened for writing, which is not one of its sources.
    generated: set[tuple[int, str]] = set()

    def on_event(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open" and isinstance(arguments[0], str | os.PathLike):
            if (path := os.fsdecode(arguments[0])).endswith(".py") and not _is_librarys(path):
                if arguments[2] & (os.O_WRONLY | os.O_RDWR):
                    generated.add((os.getpid(), os.path.abspath(path)))
                opened.append((os.path.abspath(path), os.path.getsize(path)))
        elif event == "compile" and isinstance(arguments[0], bytes):
            compiled.clear()
            compiled[arguments[1]] = arguments[0]
        elif event == "exec" and (source := compiled.pop(arguments[0].co_filename, None)):
            sizes = len(source), len(source) + source.count(b"\n")  # Lines may end with CRLF.
            for path in {path for path, size in list(opened) if size in sizes}:
                text = None if (os.getpid(), path) in generated else _text(path)
                if text and text.splitlines() == source.splitlines():
                    note(path, text)

    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        if event in {"open", "compile", "exec"}:
            try:
                on_event(event, arguments)
            except Exception:  # It would fail the call that has caused the event.
                return

    return hook


def _is_librarys(path: str) -> bool:
    return path.startswith(_STANDARD_LIBRARY) or not _LIBRARY_FOLDERS.isdisjoint(path.split(os.sep))


def watch_from_the_start() -> None:
    """Python reads the file that its command line names without a loader, and does so next."""
    texts, _ = watch()
    if (text := _text(sys.argv[0])) is not None:
        texts[os.path.abspath(sys.argv[0])] = text


def _may_have_stale_bytecode(path: str) -> bool:
    """Python trusts its cache if a file has the same size, and a time in the same second."""
    with suppress(OSError):
        return os.stat(cache_from_source(path)).st_mtime < os.stat(path).st_ctime + 1
    return False


def _text(path: str) -> bytes | None:
    if os.path.isfile(path):
        with suppress(OSError), open(path, "rb") as file:
            return file.read()
    return None
