"""The `spareline` command."""

import os
import signal
import sys

from spareline import _native


def main() -> None:
    # Python's own handler only sets a flag, which nothing would look at until the command ends.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    # Commands that start nodes would otherwise run the Python interpreter as `spareline`.
    os.environ["SPARELINE_PROGRAM"] = os.path.abspath(sys.argv[0])
    os.environ.setdefault("SPARELINE_PYTHON", sys.executable)
    sys.exit(_native.main(sys.argv))
