"""Tells the training script's own modules from the libraries that it uses."""

import ast
import logging
import sys
import sysconfig
from functools import cache
from importlib.util import decode_source
from pathlib import Path

from spareline.process import launcher

# The launchers have a `sitecustomize`.
_NOT_THE_SCRIPTS = ("spareline", "sitecustomize")
_LIBRARY_FOLDERS = {"site-packages", "dist-packages"}
_STANDARD_LIBRARY = Path(sysconfig.get_path("stdlib"))

_log = logging.getLogger(__name__)


def source_file(module: str | None) -> Path | None:
    """`None` unless the module is the script's own."""
    # `getattr` would make a lazy module import itself.
    file = getattr(sys.modules.get(module or ""), "__dict__", {}).get("__file__")
    return _own_file(module or "", file) if isinstance(file, str) else None


@cache
def _own_file(module: str, file: str) -> Path | None:
    """A worker asks this several times as it starts, about each of thousands of modules."""
    if module.partition(".")[0] in _NOT_THE_SCRIPTS:
        return None
    path = Path(file)
    is_library = _LIBRARY_FOLDERS & set(path.parts) or path.is_relative_to(_STANDARD_LIBRARY)
    depth = module.count(".") + (path.name == "__init__.py")
    is_installed = depth < len(path.parents) and _has_installed_packages(path.parents[depth])
    return None if is_library or is_installed else path


@cache
def _has_installed_packages(folder: Path) -> bool:
    """As after `pip install --target`, unless that was the script's own folder."""
    main = getattr(sys.modules.get("__main__"), "__file__", None)
    has_script = isinstance(main, str) and Path(main).resolve().is_relative_to(folder.resolve())
    return not has_script and any(folder.glob("*.dist-info"))


def sources() -> dict[Path, str]:
    """The text of each of the script's own modules that has been imported."""
    texts = {}
    for file in filter(None, map(source_file, list(sys.modules))):
        try:
            if file.suffix != ".so":
                texts[file] = decode_source(file.read_bytes())
        except (OSError, SyntaxError, ValueError) as error:
            _warn_of_unchecked(file, str(error))
    return texts


def parse(file: Path, source: str) -> ast.Module:
    """An empty module if the text is no Python, as after an edit since its import."""
    try:
        return ast.parse(source)
    except (SyntaxError, ValueError) as error:
        _warn_of_unchecked(file, str(error))
        return ast.parse("")


@cache
def _warn_of_unchecked(file: Path, why: str) -> None:
    _log.warning("%s", text := f"the checks of the script's source cannot read {file}: {why}")
    launcher.report({"warning": text})


def is_scripts_own(module: str | None) -> bool:
    return source_file(module) is not None
