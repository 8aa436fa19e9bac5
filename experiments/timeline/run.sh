#!/usr/bin/env bash
# Where the time between two computes goes: see journal/between-two-computes.md.
#
#   experiments/timeline/run.sh [VARIANTS] [SCENARIO]    from the repository's root
#
# Builds commit 7aedf7f with timestamps and switches patched in, and runs a scenario without faults.
# The steps take the variants in turn, so that the machine's drift falls on all of them alike.
# Variants stand between slashes. Each is `base`, or some of these between commas:
#
#   a number   that many reducers        nopages   a write for each receiver of a sum
#   nomark     hosts keep no mark        noshort   an update is answered by way of the network thread
#   nosync     they never sync it
#
# W=N in the environment gives the leader N threads to write with. As the only variant, `cubic`
# replaces the congestion control and `buf` gives sockets 1 MiB.
set -euo pipefail
export X=${1:-base/noshort/nosync/6/9/nopages}
scenario=${2:-scenarios/steady.toml}
here=$PWD/experiments/timeline
work=$(mktemp -d)
TRACE=$(mktemp -d -p /dev/shm)
export TRACE
trap 'rm -rf "$work" "$TRACE"' EXIT

git archive 7aedf7f | tar -x -C "$work"
patch --quiet -p1 -d "$work" <"$here/trace.patch"
(cd "$work" && cargo build --quiet --release -p spareline-cli)
"$work/target/release/spareline" bench "$scenario" | tail -n 2 || true
python3 "$here/timeline.py" "$TRACE" "$X"
