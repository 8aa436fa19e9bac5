#!/bin/bash
# Runs Spareline as one Slurm job: `spareline launch` on each node, and coordinators on up to five.
#
#   sbatch --nodes 20 spareline.sbatch RUN_DIR --trusted-network --hosts 8 train.py --steps 1000
#
# What follows RUN_DIR goes to `spareline launch`. Without it, the job trains examples/gpt.py of the
# folder that it was submitted from, on one host for each node.
#
# RUN_DIR is on a file system that all nodes share, and holds run.toml with its [run] table. Hosts
# beyond the run's slots are its spares. To resume a run, submit it again with the same RUN_DIR.
# To end a hold or a halt, or to go on after run.stop(), put --resume right after RUN_DIR.
# Only the first job begins a run. It leaves the file RUN_DIR/initialized, and no later job does.
# To begin from another run's checkpoint, export SPARELINE_FROM_STORE=URL. SPARELINE_FROM_RUN,
# SPARELINE_FROM_STEP and SPARELINE_WEIGHTS_ONLY=1 stand for the coordinator's other such flags.
#
#SBATCH --job-name=spareline
#SBATCH --ntasks-per-node=1
# The loss of a node must not end the job.
#SBATCH --no-kill
# `scontrol requeue` replaces lost nodes, and the run resumes.
#SBATCH --requeue
#SBATCH --open-mode=append
# Five minutes before the time limit, save and stop.
#SBATCH --signal=B:USR1@300
#
# The functions are called on other nodes, by srun.
# shellcheck disable=SC2317,SC2329
set -euo pipefail

: "${SPARELINE_PORT:=7400}" "${SPARELINE_HTTP_PORT:=8400}"
# On each node's own disk, for its checkpoint shards.
: "${SPARELINE_LOCAL_DIR:=/var/tmp/spareline-$USER}"

# On a node that lacks the job's working folder, Slurm goes to /tmp instead. Any user can have put a
# script there, under the same relative name.
refuse_tmp() {
    if [[ . -ef /tmp ]]; then
        printf 'error: %s\n\nhint: %s\n' \
            "on $HOSTNAME the job's working folder is /tmp, where any user can put a script" \
            "submit the job from a folder of your own, and see that every node has it mounted" >&2
        exit 2
    fi
}
refuse_tmp

if (($# < 1)) || [[ ! -f $1/run.toml ]]; then
    printf 'error: %s\n\nhint: %s\n' "a folder with run.toml is needed" \
        "sbatch --nodes N spareline.sbatch RUN_DIR train.py" >&2
    exit 2
fi
# This script and Slurm use these files before any node has checked them.
run_dir=$(spareline check-path -- "$1" run.toml initialized{,.new} env credentials logs history \
    coordinators local-folder{,.new})
shift
resume=(--if-stopped --before-this-job)
if [[ ${1:-} == --resume ]]; then
    shift
    # A requeue is not an operator's word.
    ((${SLURM_RESTART_COUNT:-0} > 0)) || resume=(--before-this-job)
fi
(($# > 0)) || set -- examples/gpt.py

# record NAME TEXT writes a file of RUN_DIR, so that a power cut leaves all of it or nothing.
record() {
    printf '%s\n' "$2" >"$run_dir/$1.new"
    sync "$run_dir/$1.new"
    mv -f "$run_dir/$1.new" "$run_dir/$1"
    sync "$run_dir"
}

# The file system that holds a path, or would hold it.
device_of() {
    local path=$1
    while [[ ! -e $path ]]; do path=$(dirname -- "$path"); done
    stat --dereference --format %d -- "$path"
}

# Runs that share a node must not share a folder on it. So the folder's name follows a RUN_DIR that
# is renamed or moved, and neither a copy nor a new run at the former path gets it.
choose_local_dir() {
    local file=$run_dir/local-folder name='' inode='' path='' here
    here=$(stat --dereference --format %i "$run_dir")
    if [[ -e $file ]]; then
        read -r name inode path <"$file"
        if [[ ! $path -ef $run_dir ]]; then
            # Only a move to another file system changes the inode.
            [[ $inode == "$here" || $(device_of "$path") != "$(device_of "$run_dir")" ]] || name=
            ! grep -qsF -- "$name" "$path/local-folder" || name=
        fi
    elif [[ -e $run_dir/initialized ]]; then
        # An earlier release has begun this run.
        name=$(sha256sum <<<"$run_dir" | cut -c1-12)
    fi
    [[ $name =~ ^[0-9a-f]{12}$ ]] || name=$(od -An -N6 -tx1 /dev/urandom | tr -d ' ') path=
    [[ "$inode $path" == "$here $run_dir" ]] || record local-folder "$name $here $run_dir"
    local_dir=$SPARELINE_LOCAL_DIR/$name
}

# Restarts a coordinator that dies. It gives up on bad input (2), and on five short lives in a row.
supervise() {
    local short_lives=0 status is_ending=0
    # Slurm signals the coordinator too. Wait for it, or its port is still in use in the next job.
    trap 'is_ending=1' TERM
    while true; do
        SECONDS=0 status=0
        "$@" || status=$?
        short_lives=$((SECONDS < 60 ? short_lives + 1 : 0))
        if ((is_ending || status == 0 || status == 2 || short_lives == 5)); then
            return "$status"
        fi
        echo "exited with status $status; restarting" >&2
        sleep $((1 << short_lives))
    done
}

coordinator() {
    # It needs no working folder, and an empty entry of PYTHONPATH would name this one.
    [[ ! . -ef /tmp ]] || cd /
    local name=c$SLURM_PROCID addresses
    IFS=, read -ra addresses <<<"$SPARELINE_COORDINATORS"
    local ip weights_only=()
    [[ ${SPARELINE_WEIGHTS_ONLY:-0} == 0 ]] || weights_only=(--weights-only)
    ip=$(getent ahostsv4 "${addresses[SLURM_PROCID]%:*}" | awk '{print $1; exit}')
    supervise spareline coordinator --name "$name" --dir "$run_dir/coordinators/$name" \
        --history "$run_dir/history/$name.jsonl" --http "$ip:$SPARELINE_HTTP_PORT" \
        ${SPARELINE_FROM_STORE:+--from-store "$SPARELINE_FROM_STORE"} \
        ${SPARELINE_FROM_RUN:+--from-run "$SPARELINE_FROM_RUN"} \
        ${SPARELINE_FROM_STEP:+--from-step "$SPARELINE_FROM_STEP"} "${weights_only[@]}"
}

machine() {
    refuse_tmp
    # With topology.conf this reads spine.leaf.node, and the leaf switch is the failure domain.
    local path=${SLURM_TOPOLOGY_ADDR:-$SLURMD_NODENAME}
    local switches=${path%."$SLURMD_NODENAME"}
    # The switches between the top one and the leaf are the zone, as `pod3` in core.pod3.leaf.node.
    if [[ $switches != "$SLURMD_NODENAME" && $switches =~ ^[^.]*\.(.+)\.[^.]*$ ]]; then
        export SPARELINE_ZONE=${SPARELINE_ZONE-$(cut -d. -f1-4 <<<"${BASH_REMATCH[1]}" | tr . /)}
    fi
    exec spareline launch --machine "$SLURMD_NODENAME" --domain "${switches##*.}" \
        --dir "$local_dir/$SLURMD_NODENAME" --record "$run_dir" "$@"
}

# spread COUNT NODE... prints that many of the nodes, in their order, with the fewest under one leaf
# switch. Neighbours tend to share a rack, so where that leaves a choice they are evenly spaced.
spread() {
    local count=$1 all=("${@:2}") chosen=() leaves leaf node nth step at best crowd least
    local -A leaf_of=() taken=()
    leaves=$(scontrol show topology 2>/dev/null | sed -n 's/.* Level=0 .*Nodes=\([^ ]*\).*/\1/p') || true
    while read -r nth leaf; do
        for node in ${leaf:+$(scontrol show hostnames "$leaf")}; do leaf_of[$node]=$nth; done
    done < <(cat -n <<<"$leaves")
    for ((nth = 0; nth < count; nth++)); do
        least=$count
        for ((step = 0; step < ${#all[@]}; step++)); do
            at=$(((nth * ${#all[@]} / count + step) % ${#all[@]}))
            crowd=${taken[${leaf_of[${all[at]}]:-0}]:-0}
            [[ -n ${chosen[at]:-} ]] || ((crowd >= least)) || best=$at least=$crowd
        done
        chosen[best]=${all[best]}
        taken[${leaf_of[${all[best]}]:-0}]=$((least + 1))
    done
    printf '%s\n' "${chosen[@]}"
}

# The number of the run's latest end, from a status.
end_of() {
    [[ ! $1 =~ \"end\":\{\"id\":([0-9]+) ]] || echo "${BASH_REMATCH[1]}"
}

# The leader's term, from a status.
term_of() {
    [[ ! $1 =~ \"term\":([0-9]+) ]] || echo "${BASH_REMATCH[1]}"
}

# Operators run the file `env`, and Slurm would follow a link in the place of a log.
# A umask that lets everyone write has not chosen the primary group, which may have every user.
[[ $(umask) != *[0145] ]] || umask go-w
mkdir -p "$run_dir"/{history,logs}
# A script may print its data. A colleague's folder is that colleague's to close.
find "$run_dir"/{history,logs}/ -maxdepth 0 -uid "$EUID" -exec chmod o= {} +
export SPARELINE_CONFIG=$run_dir/run.toml SPARELINE_CREDENTIALS=$run_dir/credentials
[[ -d $SPARELINE_CREDENTIALS ]] || spareline credentials "$SPARELINE_CREDENTIALS" >/dev/null

mapfile -t nodes < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
# A run keeps the number of coordinators that it began with.
count=$((${#nodes[@]} >= 5 ? 5 : ${#nodes[@]} >= 3 ? 3 : 1))
[[ ! -e $run_dir/initialized ]] || count=$(<"$run_dir/initialized")
# Bash would run a command that it finds in a number.
if [[ $count != [135] ]]; then
    printf 'error: %s\n\nhint: %s\n' "$run_dir/initialized is damaged" \
        "write the run's number of coordinators into it: 1, 3 or 5" >&2
    exit 2
elif ((${#nodes[@]} < count)); then
    printf 'error: %s\n\nhint: %s\n' "this run has $count coordinators" \
        "submit it with --nodes $count or more" >&2
    exit 2
fi
mapfile -t nodes < <(spread "$count" "${nodes[@]}")
addresses=()
for node in "${nodes[@]}"; do
    address=$(sinfo --noheader --Node --nodes "$node" --Format NodeAddr:255 | awk 'NR == 1 {print $1}')
    addresses+=("$address:$SPARELINE_PORT")
done
SPARELINE_COORDINATORS=$(IFS=, && echo "${addresses[*]}")
choose_local_dir
export SPARELINE_COORDINATORS SPARELINE_HTTP_PORT run_dir local_dir
export -f refuse_tmp supervise coordinator machine
# For operators: `source RUN_DIR/env`, then `spareline status`. Somebody may hold the old file open.
rm -f "$run_dir/env"
printf 'export SPARELINE_%s=%q\n' COORDINATORS "$SPARELINE_COORDINATORS" \
    CREDENTIALS "$SPARELINE_CREDENTIALS" >"$run_dir/env"

# The coordinators note there where in the log this job began.
rm -f "$run_dir"/coordinators/*/first-term
resume+=(--coordinators-in "$run_dir/coordinators")

survive=(--overlap --no-kill --kill-on-bad-exit=0 --wait=0 --export=ALL --open-mode=append)
srun "${survive[@]}" --job-name coordinators --output "$run_dir/logs/c%t.log" \
    --nodes ${#nodes[@]} --ntasks ${#nodes[@]} --ntasks-per-node 1 \
    --nodelist "$(IFS=, && echo "${nodes[*]}")" bash -c coordinator &
coordinators=$!

# Hosts start only once the file is there. So a job that is requeued before that has trained
# nothing, and one that is requeued later never takes lost folders for a new run.
if [[ ! -e $run_dir/initialized ]]; then
    spareline init --timeout-s 600 &
    init=$! status=0
    wait -n -p ended "$coordinators" "$init" || status=$?
    if [[ $ended != "$init" ]] || ((status != 0)); then
        echo "the run has not begun; see $run_dir/logs" >&2
        exit 1
    fi
    record initialized "$count"
fi

# Only a leader is sure how the last job ended. Coordinators that have lost their folders elect none.
SECONDS=0 found=
while [[ ! $found =~ \"(current|has_no_log)\":true ]] && ((SECONDS < 60)) &&
    kill -0 "$coordinators" 2>/dev/null; do
    [[ -z $found ]] || sleep 0.2
    found=$(spareline status --json 2>/dev/null || echo none)
done
last_end=$(end_of "$found")
# This undoes the last job's stop, even if its time ran out first. Only --resume undoes more.
if [[ $found == *'"current":true'* ]] && spareline resume "${resume[@]}"; then
    # The launchers then undo no stop, not even one that is given before they have started.
    export SPARELINE_ANNOUNCED=1
fi

srun "${survive[@]}" --job-name hosts --output "$run_dir/logs/%N.log" \
    bash -c 'machine "$@"' machine "$@" &
hosts=$!

trap 'spareline stop --preempt || true' USR1
# Pre-emption and scancel signal every process, and the run then saves. This script must outlast that.
signalled=0
trap signalled=1 TERM
# Wait for either step: without coordinators, as when run.toml is refused, the hosts never end.
ended=
while [[ -z ${ended:-} ]]; do
    status=0
    wait -n -p ended "$coordinators" "$hosts" || status=$?
done

# The run's state is the verdict. The tasks' exit codes would count every node that it survived.
# But if the run has not ended anew, that state is the last job's, and every launcher must agree.
verdict=$([[ $ended == "$coordinators" ]] || spareline status --json) || true
# After SIGTERM the coordinators may go before the launchers do, which have seen whether the run is saved.
# Launchers whose own signal does not follow would wait for ever.
if [[ $verdict != *'"current":true'* ]] && ((signalled || status == 0)); then
    SECONDS=0
    while kill -0 "$hosts" 2>/dev/null; do
        if ((!signalled && SECONDS > 600)); then
            echo "the coordinators have gone; see $run_dir/logs" >&2
            exit 1
        fi
        sleep 0.2 || true
    done
    ! wait "$hosts" || exit 0
fi
if [[ $verdict != *'"is_success":true'* ]] ||
    { [[ $(end_of "$verdict") == "$last_end" ]] && ((status != 0)); }; then
    echo "the run has not stopped cleanly; see $run_dir/logs" >&2
    exit 1
fi
# The state follows the log. A launcher that has failed may have found that the store does not.
# One that has left before the end has not looked, and only that end's leader knows if a host has.
if [[ $verdict =~ \"store\":\{\"step\":[0-9] ]] &&
    [[ $status != 0 || $(term_of "$verdict") != "$(term_of "$found")" ||
        $verdict =~ \"(is_store_unchecked|is_confirming_store)\":true ]]; then
    # Reading a large checkpoint here would outlast the job.
    spareline checkpoint save --durable --sizes-only --timeout-s 60 >/dev/null || exit 1
fi
