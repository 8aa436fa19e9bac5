#!/usr/bin/env python3
"""A runner for Cargo that gives each test a process and cores: each_rust_test.py COUNT PROGRAM"""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path


def listed(program: str, *options: str) -> list[str]:
    text = subprocess.check_output([program, "--list", "--format=terse", *options], text=True)
    return [line.removesuffix(": test") for line in text.splitlines()]


def passes(count: str, program: str, test: str) -> bool:
    command = [
        sys.executable,
        Path(__file__).with_name("cores.py"),
        count,
        program,
        "--exact",
        test,
    ]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    output = done.stdout.decode(errors="replace")
    has_passed = done.returncode == 0 and "test result: ok. 1 passed" in output
    line = f"ok {test}, {output.split()[-1]}\n" if has_passed else f"FAILED {test}\n{output}\n"
    print(line, end="", flush=True)
    return has_passed


def main(count: str, program: str, *filters: str) -> int:
    ignored = listed(program, "--ignored", *filters)
    tests = [test for test in listed(program, *filters) if test not in ignored]
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // int(count))) as pool:
        results = list(pool.map(partial(passes, count, program), tests))
    print(f"{results.count(True)} passed, {results.count(False)} failed, {len(ignored)} skipped")
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
