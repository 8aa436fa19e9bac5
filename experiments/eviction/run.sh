#!/usr/bin/env bash
# Quick eviction against false eviction: see journal/how-long-to-wait.md.
#
#   experiments/eviction/run.sh "BINARY..." [CORES] [SEEDS] [SCENARIOS]    from the repository's root
#
# Runs each build of the `spareline` command in turn on a few cores: with real faults, with hiccups,
# and with noisy neighbours but no faults.
set -euo pipefail
binaries=$1
cores=${2:-0-3}
seeds=${3:-1 2}
scenarios=${4:-failing hiccups healthy}
here=$PWD/experiments/eviction
work=$(mktemp -d)
noise=()
trap 'kill "${noise[@]}" 2>/dev/null; rm -rf "$work"' EXIT

measure() {
    for seed in $seeds; do
        for binary in $binaries; do
            echo "== $1, $binary, seed $seed"
            taskset -c "$cores" "$binary" drill "$here/$1.toml" --seed "$seed" --dir "$work/run" 2>&1 |
                grep -E '^  (hang|pause) host|resyncs|goodput|error' || true
            echo "  fences: $(grep -c '"fenced"' "$work/run/history/c0.jsonl")"
            rm -rf "$work/run"
        done
    done
}

# Neighbours that take the same cores in bursts, and one that keeps the disk busy.
make_noise() {
    for _ in $(seq "$1"); do
        taskset -c "$cores" bash -c 'while :; do timeout 1.5 sh -c "while :; do :; done"; sleep "0.$((RANDOM % 10))"; done' &
        noise+=($!)
    done
    bash -c "while :; do dd if=/dev/zero of=$work/ballast$1 bs=1M count=128 conv=fsync 2>/dev/null; sleep 1; done" &
    noise+=($!)
}

for scenario in $scenarios; do
    if [ "$scenario" = healthy ]; then make_noise 96; fi
    measure "$scenario"
done
