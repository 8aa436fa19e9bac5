"""Writes the value of a node's label to a file:  domain.py NODE LABEL FILE"""

import sys
from pathlib import Path

import api

node, label, file = sys.argv[1:]
labels = api.call("GET", f"/api/v1/nodes/{node}")["metadata"]["labels"]
Path(file).write_text(f"{labels[label]}\n")
