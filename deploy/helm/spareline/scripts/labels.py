"""Writes a node's labels as shell variables:  labels.py NODE FILE NAME=LABEL[,LABEL...]...

Several labels make a path, such as `west/pod3`.
"""

import shlex
import sys
from pathlib import Path

import api

node, file, *variables = sys.argv[1:]
labels = api.call("GET", f"/api/v1/nodes/{node}")["metadata"]["labels"]
with Path(file).open("w") as out:
    for name, keys in (it.split("=") for it in variables):
        path = "/".join(labels[key] for key in keys.split(","))
        print(f"export {name}={shlex.quote(path)}", file=out)
