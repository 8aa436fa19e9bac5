#!/usr/bin/env bash
# What share of a busy link should resyncs and checkpoints get? See journal/sharing-a-link.md.
#
#   experiments/link_share/run.sh [SPARELINE]    from the repository's root
#
# Without a program, it builds the commit that results.csv is from, with rules.patch. That takes the
# rule for each kind of traffic from the environment: a percentage of the link, `equal` to
# a peer's gradients, or `shipped`.
set -euo pipefail
here=$PWD/experiments/link_share
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

program=${1:-$work/source/target/release/spareline}
if [ $# = 0 ]; then
    git archive 9693145 --prefix=source/ | tar -x -C "$work"
    (cd "$work/source" && patch -p1 <"$here/rules.patch" && cargo build --release -p spareline-cli)
fi

# Groups, milliseconds of compute, steps between saves, the rule for resyncs and that for checkpoints.
drill() {
    local dir=$work/$1-$2-$3-$4-$5
    sed -e "s/^groups = .*/groups = $1/; s/^compute_ms = .*/compute_ms = $2/" \
        -e "s/^every_steps = .*/every_steps = $3/" "$here/one-kill.toml" >"$dir.toml"
    RESYNC=$4 CHECKPOINTS=$5 "$program" drill "$dir.toml" --dir "$dir" >"$dir.txt" 2>&1 || true
    local back_s
    back_s=$(sed -n 's/.*has g1 again, after \([0-9.]*\) s.*/\1/p' "$dir.txt" | head -1)
    jq -r --arg row "$1,$2,$3,$4,$5,${back_s:-never}" \
        '"\($row),\(.goodput * 1000 | round / 10),\(.checkpoint_age.disks),\(.passed)"' "$dir/report.json"
    rm -rf "$dir"
}

echo groups,compute_ms,every_steps,resync,checkpoints,back_s,goodput,checkpoint_age,passed
for groups in 3 8; do
    for compute_ms in 10 200 1000; do
        for rule in 4 12 24 48 equal shipped; do drill $groups $compute_ms 0 $rule shipped & done
        wait
    done
    for rule in 4 12 24 48 equal; do drill $groups 10 10 shipped $rule & done
    wait
done
