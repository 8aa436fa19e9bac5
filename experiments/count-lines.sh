#!/usr/bin/env bash
# The product's lines at a commit, by crate: Rust and Python with their comments, and without tests.
#
#   experiments/count-lines.sh [COMMIT]    from the repository's root
set -euo pipefail
commit=${1:-HEAD}
git ls-tree -r --name-only "$commit" crates python/spareline |
    grep -E '/src/.*\.(rs|py)$|^python/.*\.pyi?$' | grep -vE '/(tests/|(tests|testing|rig)\.rs$)' |
    while read -r file; do
        part=${file%%/src/*}
        # A file's unit tests are at its end.
        lines=$(git show "$commit:$file" | sed '/^#\[cfg(test)\]$/{N;/\nmod .*{$/{:rest;N;$d;brest}}' | wc -l)
        echo "${part/#python\/*/python} $lines"
    done | awk '{ sum[$1] += $2; all += $2 } END { for (part in sum) print sum[part], part | "sort -k2"; close("sort -k2"); print all, "in all" }'
