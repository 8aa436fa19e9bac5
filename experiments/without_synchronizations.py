"""Takes each synchronization out of a copy of the package, and names a test that then fails.

    testing/fakegpu/run python experiments/without_synchronizations.py [NAME ...]

Results: journal/each-synchronization.md. A pattern that no longer matches is reported as such.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).parents[1]
#: The tests of each file. The others are tested by test_exchange.py.
TESTS = {
    "gradients/paths.py": ["test_gpu_faults.py", "-k", "between_groups and faults0"],
    "gradients/probe.py": ["test_gpu_faults.py", "-k", "between_groups and faults0"],
    "parallel/communicator.py": ["test_gpu_communicator.py"],
    "tensors.py": ["test_trainer.py", "test_digest.py", "-k", "cuda or gpu"],
}
PATIENCE_S = 600

#: For each synchronization: its file, its text, and what takes its place.
REMOVALS = {
    "nothing": ("gradients/probe.py", "import logging", "import logging"),  # The control.
    "pack-after-gradient": ("gradients/reduction.py", "wait_for(offer.event)", "wait_for(None)"),
    "copy-after-sum": (
        "gradients/sum_buffer.py",
        "            self._copy_stream.wait_for(self.stream.record())\n",
        "",
    ),
    "report-after-device": ("gradients/reduction.py", "device(is_done,", "device(None,"),
    "check-after-report": ("gradients/reduction.py", "            self._lane.check()\n", ""),
    "seal": ("gradients/report.py", "not (headers.seal == SEAL).all()", "False"),
    "show-after-copy": ("gradients/sum_buffer.py", "or event.query())", "or True)"),
    "load-after-round": (
        "gradients/sum_buffer.py",
        "wait.\n        self._copy_stream.wait_for(self.stream.record())\n",
        "wait.\n",
    ),
    "load-after-copies": ("gradients/sum_buffer.py", "is_idle.synchronize()", "pass"),
    "reuse-after-load": ("gradients/sum_buffer.py", ".copy_(block)", ".copy_(block, True)"),
    "record-stream": ("gradients/stream.py", "tensor.record_stream(self._stream)", "pass"),
    "pass-after-roster": ("gradients/averaging.py", "roster.round[2] == step)", "True)"),
    "bucket-at-its-place": (
        "gradients/averaging.py",
        "is_last_chance=True",
        "is_last_chance=False",
    ),
    "first-round-after-pass": ("gradients/rounds.py", "not (self.is_first and", "not (False and"),
    "own-stream": ("gradients/lane.py", "asyncOp = not self.is_on_stream", "asyncOp = True"),
    "launch-after-connect": (
        "gradients/rounds.py",
        "self._run(self.lane.wait_until_connected)",
        "pass",
    ),
    "round-after-worker": (
        "gradients/rounds.py",
        '"cuda":\n                self._worker.join()',
        '"cuda":\n                pass',
    ),
    "update-after-worker": (
        "gradients/rounds.py",
        "self._drain(round)\n            self._worker.join()",
        "self._drain(round)",
    ),
    "drain-gloo": ("gradients/rounds.py", "round.reduction.drain()", "pass"),
    "probe-after-aborts": (
        "gradients/probe.py",
        "share(not self._paths.aborts_end())",
        "share(False)",
    ),
    "probe-after-device": ("gradients/paths.py", "device(self._stream.record(),", "device(None,"),
    "transfer-after-round": (
        "gradients/transfer.py",
        "torch.cuda.current_stream(device).wait_event(is_idle)",
        "pass",
    ),
    "round-after-transfer": ("gradients/transfer.py", "wait_for(record_event(device))", "record()"),
    "window-after-device": (
        "gradients/transfer.py",
        "wait_for_device(record_event(self._buffer.device),",
        "wait_for_device(None,",
    ),
    "check-after-window": ("gradients/transfer.py", "        lane.check()\n", ""),
    "copy-after-transfer": (
        "gradients/transfer.py",
        "self._buffer.stream.wait_for(record_event(self._buffer.device))",
        "pass",
    ),
    "report-after-transfer": (
        "gradients/transfer.py",
        "wait_for_device(self._buffer.mark_final(0, len(total)),",
        "slice(self._buffer.mark_final(0, len(total)),",
    ),
    "task-after-watchdog": ("gradients/transfer.py", "watcher.result()", "pass"),
    "free-after-users": ("parallel/communicator.py", "lambda: self._users == 0", "lambda: True"),
    "snapshot-after-copy": ("tensors.py", "self._stream.synchronize()", "pass"),
    "own-pinned-copy": (
        "tensors.py",
        "on_host = torch.empty_like(on_host, pin_memory=True).copy_(on_host)",
        "pass",
    ),
}


def outcome(name: str) -> str:
    file, text, replacement = REMOVALS[name]
    with tempfile.TemporaryDirectory() as folder:
        copy = shutil.copytree(ROOT / "python", Path(folder, "python"))
        source = (copy / "spareline" / file).read_text()
        if source.count(text) != 1:
            return "the pattern no longer matches"
        (copy / "spareline" / file).write_text(source.replace(text, replacement))
        tests = TESTS.get(file, ["test_exchange.py", "-k", "not compiled"])
        command = [sys.executable, "-m", "pytest", "-xq", "--tb=no", *tests]
        environment = os.environ | {"PYTHONPATH": f"{copy}:{os.environ['PYTHONPATH']}"}
        options = {"cwd": copy / "tests", "env": environment, "timeout": PATIENCE_S}
        try:
            done = subprocess.run(command, capture_output=True, text=True, **options)
        except subprocess.TimeoutExpired:
            return "a test hangs"
    failed = re.search(r"^(?:FAILED|ERROR) \S+::(\S+)", done.stdout, re.MULTILINE)
    return failed[1] if failed else f"status {done.returncode}" if done.returncode else "NOT MISSED"


names = sys.argv[1:] or list(REMOVALS)
with ThreadPoolExecutor(4) as pool:
    for name, result in zip(names, pool.map(outcome, names), strict=True):
        print(f"{name}: {result}", flush=True)
