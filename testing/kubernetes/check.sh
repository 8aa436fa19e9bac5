#!/bin/bash
# Runs the Helm chart on real pods through bad nodes, a rotation, a drain, a pre-emption and an upgrade:  check.sh DIR
#
# It needs root, the project's environment, and the programs that README.md beside it names. It stays in
# namespaces of its own, so nothing outlives it. DIR must not exist, and is kept for its logs.
set -euo pipefail
(($$ == 1)) || exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
repo=$(realpath "$(dirname "$0")/../..") dir=$(realpath -m "$1")
for tool in etcd kube-{apiserver,controller-manager,scheduler} kube{let,ctl} helm coredns containerd runc busybox; do
    command -v "$tool" >/dev/null || { echo "$tool is missing: see testing/kubernetes/README.md" && exit 2; }
done
mkdir "$dir"
cd "$dir"
echo "the logs are in $dir"
# shellcheck source=/dev/null
source "$repo/testing/kubernetes/cluster.sh"

await() {
    local what=$1 deadline=$((SECONDS + 300))
    until "${@:2}" 2>/dev/null; do
        ((SECONDS < deadline)) || { echo "FAILED: $what" && kubectl get pods -o wide && give status && exit 1; }
        sleep 2
    done
    echo "$SECONDS s: $what"
}
run=gpt
give() { kubectl exec "deployment/$run-operator" -- spareline "$@"; }
ask() { give status --json --hosts | python3 -c "import json, sys; print(eval(sys.argv[1], json.load(sys.stdin)))" "$1"; }
holds() { [[ $(ask "$1") == True ]]; }
trains_on() {
    await "$1" holds "state == 'training' and step > $2 and host_counts['training'] == 2 and host_counts['spare'] >= $3"
}
pods() { kubectl get pods -l "app.kubernetes.io/instance=$run,app.kubernetes.io/component in ($1)" --no-headers -o "custom-columns=:$2" "${@:3}"; }
has_hosts() { (($(pods host .metadata.name | wc -l) == $1)); }
has_left() { [[ -z $(pods host,coordinator .metadata.name --field-selector "spec.nodeName=$1") ]]; }
is_upgraded() { [[ $(pods coordinator '.spec.containers[0].image' | sort -u) == spareline:next ]]; }
has_saved() { (($(give checkpoint list --store /store --json | python3 -c "import json, sys; print(json.load(sys.stdin)[-1]['step'])") >= $1)); }
node_of_a_slot() {
    local host
    host=$(ask "next(it['name'] for it in hosts if it['slot'])")
    kubectl get pod "${host%-0}" -o 'jsonpath={.spec.nodeName}'
}
has_cordoned() { holds "{it['machine'] for it in hosts if it['condition'] == 'cordoned'} == {'$1'}"; }
heads_the_ranking() { [[ $(give hosts | sed -n 2p) =~ ^$1\ .*$2 ]]; }
release() { helm upgrade --install "$run" "$repo/deploy/helm/spareline" --values values.yaml "$@" >>logs/helm; }

cat >values.yaml <<END
run: {groups: 2, min_groups: 1, checkpoint_every_steps: 100000, store: /store}
hosts:
  replicas: 4
  domainLabel: topology.kubernetes.io/zone
  script: [$repo/testing/kubernetes/faulty_gpt.py, --steps=100000]
env:
  - {name: SPARELINE_HEALTH_CHECK, value: 'test ! -e /faults/sick-\$SPARELINE_MACHINE'}
  - {name: SPARELINE_HEALTH_EVERY_S, value: "2"}
terminationGracePeriodSeconds: 40
deadNodeSeconds: 5
volumes: [{name: store, hostPath: {path: $dir/store}}, {name: faults, hostPath: {path: $dir/faults}}]
volumeMounts: [{name: store, mountPath: /store}, {name: faults, mountPath: /faults}]
END
mkdir faults
for n in 1 2; do
    spareline credentials "keys$n" >/dev/null
    kubectl create secret generic "spareline-credentials-$n" --from-file "keys$n"
done
if release 2>logs/refusal; then echo "FAILED: a Secret that can change was accepted" && exit 1; fi
grep -q "must be immutable" logs/refusal
kubectl patch secret spareline-credentials-{1,2} -p '{"immutable": true}'
release
trains_on "it trains" 3 2
await "the domains are the nodes' labels" holds "all(it['domain'].startswith('rack') for it in hosts)"

step=$(ask step) bad=$(node_of_a_slot)
touch "faults/slow-$bad"
await "the slow node heads the ranking" heads_the_ranking "$bad" ' ([1-9][0-9]+%|slow in)'
give cordon "$bad" --wait
rm "faults/slow-$bad"
trains_on "it trains on without that node" "$((step + 3))" 1
# Its pod moves away, and a pod of another name has nowhere else to go.
moved=$(pods host .metadata.name --field-selector "spec.nodeName=$bad")
other=$(ask "next(it['name'] for it in hosts if it['condition'] == 'spare')")
kubectl cordon "$bad" && kubectl delete pod "$moved"
trains_on "the cordon has not followed its pod" "$((step + 3))" 2
kubectl cordon -l "kubernetes.io/hostname!=$bad" && kubectl uncordon "$bad" && kubectl delete pod "${other%-0}"
await "the next pod on that node is cordoned" has_cordoned "$bad"
kubectl uncordon -l "kubernetes.io/hostname!=$bad"
give uncordon "$bad"

step=$(ask step) bad=$(node_of_a_slot)
touch "faults/sick-$bad"
await "a failed health check has cordoned its node" has_cordoned "$bad"
rm "faults/sick-$bad"
trains_on "that node has recovered" "$((step + 3))" 2

step=$(ask step) bad=$(node_of_a_slot)
touch "faults/hang-$bad"
await "the hung node is named" holds "[it['machine'] for it in hosts if it['condition'] == 'hung'] == ['$bad']"
give hosts
give stacks "$(ask "next(it['name'] for it in hosts if it['machine'] == '$bad')")" | grep obey_the_faults
rm "faults/hang-$bad"
give drain "$bad" --wait
trains_on "a drain has ended the hang" "$((step + 3))" 2
await "no step was lost" holds "restores == 0 and redone_steps == 0"

step=$(ask step)
cp -a keys1 rotated
kubectl create secret generic rotated --from-file rotated
release --set rotateInPlace=true,credentials=rotated
for it in statefulset/gpt-{coordinator,host} deployment/gpt-operator; do kubectl rollout status "$it" --timeout 600s >/dev/null; done
trains_on "it has trained through a rollout" "$((step + 3))" 2
lives() { pods host,coordinator '.metadata.uid,:.status.containerStatuses[0].restartCount'; }
before=$(lives)
for stage in 1 2 3; do
    spareline credentials rotated --rotate >/dev/null
    kubectl create secret generic rotated --from-file rotated --dry-run=client -o yaml | kubectl replace -f -
    # A change of a pod makes its kubelet fetch the Secret at once.
    kubectl annotate pods --all --overwrite "stage=$stage" >/dev/null
    sleep 30
    trains_on "it trains after stage $stage of a rotation" "$(ask step)" 2
done
kubectl exec gpt-host-0 -c host -- cat /etc/spareline/credentials/ca.pem | cmp - rotated/ca.pem
[[ $(lives) == "$before" ]] || { echo "FAILED: the rotation has restarted a pod" && exit 1; }

step=$(ask step) dead=$(node_of_a_slot)
ip link set "v${dead#node}" down
# The kubelet, containerd and its shims share the node's host name. A container ends with its first process.
daemons=$(pgrep -d, --ns "$(<"$dead/pid")" --nslist uts)
disown -a
# shellcheck disable=SC2046,SC2086
kill -9 ${daemons//,/ } $(pgrep -P "$daemons") 2>/dev/null || true
kubectl wait "node/$dead" --for condition=Ready=Unknown --timeout 120s
trains_on "it trains on with a dead node" "$((step + 3))" 0

step=$(ask step) drained=$(node_of_a_slot)
kubectl drain "$drained" --delete-emptydir-data --timeout 60s
if has_left "$dead"; then echo "FAILED: the drain waited for the dead node's pods to go" && exit 1; fi
kubectl uncordon "$drained"
await "the dead node's pods are gone" has_left "$dead"
trains_on "it has all its spares again" "$((step + 3))" 2
kubectl wait statefulset/gpt-coordinator --for 'jsonpath={.status.readyReplicas}=5' --timeout 120s

step=$(ask step)
kubectl delete pods -l 'app.kubernetes.io/component in (host, coordinator)'
await "the pre-emption has saved its step" has_saved "$step"
trains_on "it trains on after a pre-emption" "$((step + 3))" 2

give stop --wait
step=$(ask step)
await "a stopped run has no hosts" has_hosts 0
# With new keys, old and new pods refuse each other as those of two protocol versions do.
release --set image=spareline:next,credentials=spareline-credentials-2
await "the coordinators are upgraded" is_upgraded
await "it is still stopped, at its step" holds "state == 'stopped' and step == $step"
await "it is resumed" give resume
trains_on "it trains on after the upgrade" "$((step + 3))" 2

step=$(ask step)
helm uninstall gpt --wait --cascade foreground
release
await "the uninstall has saved its step" has_saved "$step"
trains_on "it trains on after a reinstall" "$((step + 3))" 2

step=$(ask step) run=tuned
release --set 'from.store=/store,from.run=gpt,from.weightsOnly=true,hosts.replicas=2' \
    --set 'hosts.script={/opt/spareline/examples/gpt.py,--steps=20}'
await "a second run finishes, from the first one's weights" holds "is_success and step == 20"
await "a finished run has no hosts" has_hosts 0
run=gpt
trains_on "the first run has trained on" "$((step + 3))" 2
echo passed
