"""The `spareline` command.

It is a package of its own, because `import spareline` prepares a process for a training script.
That takes five times as long as the rest of the command's start, and no command needs it.
"""

import os
import signal
import sys
from importlib.machinery import PathFinder
from importlib.util import find_spec, module_from_spec


def main() -> None:
    # Python's own handler only sets a flag, which nothing would look at until the command ends.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    # Commands that start nodes would otherwise run the Python interpreter as `spareline`.
    os.environ["SPARELINE_PROGRAM"] = os.path.abspath(sys.argv[0])
    os.environ.setdefault("SPARELINE_PYTHON", sys.executable)
    package = find_spec("spareline")
    spec = package and PathFinder.find_spec("spareline._native", package.submodule_search_locations)
    if spec is None or spec.loader is None:
        sys.exit("error: the package spareline lacks its compiled module, so install it again")
    native = module_from_spec(spec)
    spec.loader.exec_module(native)
    sys.exit(native.main(sys.argv))
