#!/usr/bin/env bash
# The default timeouts with steps of very different lengths: see journal/how-long-to-wait.md.
#
#   experiments/eviction/step-lengths.sh BINARY SEED STEP_MS...    from the repository's root
#
# For each length there is one run of healthy.toml, in which every eviction is a wrong guess, and
# one in which a host is killed, a second hangs and a third is paused.
set -euo pipefail
binary=$1 seed=$2
shift 2
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

measure() {
    echo "== steps of $1 ms, $2, seed $seed, load $(cut -d' ' -f1 /proc/loadavg)"
    "$binary" drill "$work/$2.toml" --seed "$seed" --dir "$work/run" >"$work/output" 2>&1 || echo "  FAILED"
    grep -iE '^  (kill|hang|pause) |stall|goodput|restores|error' "$work/output" || true
    grep '"fenced"' "$work/run/history/c0.jsonl" || echo "  no eviction"
    rm -rf "$work/run"
}

for step_ms in "$@"; do
    gap=$((step_ms * 5 / 1000 + 12))
    sed "s/^compute_ms.*/compute_ms = $step_ms/; s/^seconds.*/seconds = $((gap * 4))/" \
        experiments/eviction/healthy.toml | tee "$work/healthy.toml" >"$work/faults.toml"
    group=0
    for fault in kill hang pause; do
        group=$((group + 1))
        printf '\n[[fault]]\nat_s = %s\ndo = "%s"\ntarget = "g%sr1"\nfor_s = %s\n' \
            $((gap * group - gap / 2)) $fault $group $((gap * 2 / 3)) >>"$work/faults.toml"
    done
    measure "$step_ms" healthy
    measure "$step_ms" faults
done
