#!/bin/bash
# Starts a real Kubernetes cluster in the current folder. check.sh sources this inside its own namespaces.
#
# The image is empty. Each container gets this machine's /usr, Python and this checkout, read-only.
nodes=6
mkdir -p pki logs volumes sysctl store image/{etc,opt/spareline} && chown 65532 store && chmod 700 store
cp "$(command -v busybox)" image/
ln -s usr/bin usr/lib usr/lib64 image/ && ln -s "$repo/examples" image/opt/spareline/
echo spareline:x:65532:65532::/var/lib/spareline:/bin/sh >image/etc/passwd
tar -C image -cf layer.tar .
layers='"os": "linux", "architecture": "'$(dpkg --print-architecture)'",
    "rootfs": {"type": "layers", "diff_ids": ["sha256:'$(sha256sum layer.tar | cut -c-64)'"]}'
cat >spareline.json <<END
{$layers, "config": {"User": "65532:65532", "WorkingDir": "/var/lib/spareline", "Entrypoint": ["spareline"],
 "Env": ["PATH=$VIRTUAL_ENV/bin:/usr/bin", "OMP_NUM_THREADS=1"]}}
END
echo "{$layers,"' "config": {"User": "65535", "Entrypoint": ["/busybox", "sleep", "inf"]}}' >pause.json
echo '[{"Config": "spareline.json", "RepoTags": ["spareline:0.1.0", "spareline:next"], "Layers": ["layer.tar"]},
    {"Config": "pause.json", "RepoTags": ["localhost/pause:1"], "Layers": ["layer.tar"]}]' >manifest.json
tar -cf images.tar manifest.json spareline.json pause.json layer.tar

# Nothing below may change the machine: the kubelet would set these, and make cgroups.
mount -t tmpfs none /run
for pair in vm/overcommit_memory=1 vm/panic_on_oom=0 kernel/panic=10 kernel/panic_on_oops=1 \
    kernel/keys/root_maxkeys=1000000 kernel/keys/root_maxbytes=25000000; do
    file=sysctl/$(basename "${pair%=*}") && echo "${pair#*=}" >"$file"
    [[ ! -e /proc/sys/${pair%=*} ]] || mount --bind "$file" "/proc/sys/${pair%=*}"
done
for it in $(findmnt -rno TARGET -t cgroup,cgroup2); do mount -o remount,bind,ro "$it"; done
printf '#!/bin/sh\nexec runc --rootless=true "$@"\n' >runtime && chmod +x runtime

ip link set lo up
# There is no kube-proxy, so the API listens at the address of its Service.
ip addr add 10.211.0.1/32 dev lo
ip link add nodes type bridge && ip addr add 10.210.0.1/24 dev nodes && ip link set nodes up
sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.send_redirects=0

openssl req -x509 -newkey rsa:2048 -nodes -days 2 -subj /CN=api -addext subjectAltName=IP:10.210.0.1,IP:10.211.0.1 \
    -keyout pki/api.key -out pki/api.crt 2>/dev/null
openssl genrsa -out pki/sa.key 2048 2>/dev/null
token=$(openssl rand -hex 16) && echo "$token,admin,1,system:masters" >pki/tokens.csv
export KUBECONFIG=$dir/kubeconfig HOME=$dir
kubectl config set-cluster it --server https://10.210.0.1 --certificate-authority "$dir/pki/api.crt" >/dev/null
kubectl config set-credentials it --token "$token" >/dev/null
kubectl config set-context it --cluster it --user it >/dev/null && kubectl config use-context it >/dev/null

etcd --data-dir etcd --unsafe-no-fsync >logs/etcd 2>&1 &
kube-apiserver --etcd-servers http://127.0.0.1:2379 --advertise-address 10.210.0.1 --secure-port 443 \
    --tls-cert-file pki/api.crt --tls-private-key-file pki/api.key --token-auth-file pki/tokens.csv \
    --authorization-mode RBAC --service-cluster-ip-range 10.211.0.0/24 --service-account-issuer https://api \
    --service-account-key-file pki/sa.key --service-account-signing-key-file pki/sa.key \
    --kubelet-preferred-address-types InternalIP >logs/api 2>&1 &
for _ in {1..120}; do kubectl get --raw /readyz >/dev/null 2>&1 && break || sleep 1; done
kube-controller-manager --kubeconfig kubeconfig --leader-elect=false --secure-port 0 \
    --service-account-private-key-file pki/sa.key --root-ca-file pki/api.crt >logs/controllers 2>&1 &
kube-scheduler --kubeconfig kubeconfig --leader-elect=false --secure-port 0 >logs/scheduler 2>&1 &
# The time to live and the cache are those that kubeadm installs.
cat >Corefile <<END
.:53 {
  bind 10.210.0.1
  kubernetes cluster.local in-addr.arpa ip6.arpa {
    kubeconfig $dir/kubeconfig it
    pods insecure
    ttl 30
  }
  cache 30
}
END
coredns -conf Corefile >logs/dns 2>&1 &

for n in $(seq "$nodes"); do
    node=$dir/node$n && mkdir -p "$node"/{cni,log,lib}
    ip netns add "node$n" && ip link add "v$n" type veth peer name eth0 netns "node$n"
    ip link set "v$n" master nodes up && ip route add "10.210.$n.0/24" via "10.210.0.$((n + 10))"
    ip -n "node$n" addr add "10.210.0.$((n + 10))/24" dev eth0
    ip -n "node$n" link set eth0 up && ip -n "node$n" link set lo up && ip -n "node$n" route add default via 10.210.0.1
    cat >"$node/cni/pods.conflist" <<END
{"cniVersion": "0.4.0", "name": "pods", "plugins": [{"type": "bridge", "bridge": "cni0", "isDefaultGateway": true,
 "ipam": {"type": "host-local", "subnet": "10.210.$n.0/24", "dataDir": "$node/ipam"}}]}
END
    ctr oci spec | python3 -c "
import json, sys
spec = json.load(sys.stdin)
for it in dict.fromkeys(['/usr', sys.base_prefix, '$repo', '$VIRTUAL_ENV']):
    spec['mounts'].append(dict(destination=it, type='bind', source=it, options=['rbind', 'ro']))
spec['process']['rlimits'] = []
spec['linux'].pop('cgroupsPath', None)
json.dump(spec, sys.stdout)" >"$node/spec.json"
    cat >"$node/containerd.toml" <<END
version = 2
root = "$node/containerd"
state = "/run/containerd"
[grpc]
address = "$node/cri.sock"
[plugins."io.containerd.internal.v1.opt"]
path = "$node/opt"
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "localhost/pause:1"
disable_cgroup = true
disable_apparmor = true
restrict_oom_score_adj = true
cni = { bin_dir = "${CNI_PATH:-/usr/lib/cni}", conf_dir = "$node/cni" }
[plugins."io.containerd.grpc.v1.cri".containerd.runtimes.runc]
runtime_type = "io.containerd.runc.v2"
base_runtime_spec = "$node/spec.json"
options = { BinaryName = "$dir/runtime" }
END
    cat >"$node/kubelet.yaml" <<END
---
{apiVersion: kubelet.config.k8s.io/v1beta1, kind: KubeletConfiguration, containerRuntimeEndpoint: "unix://$node/cri.sock",
 authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}, authorization: {mode: AlwaysAllow},
 cgroupsPerQOS: false, enforceNodeAllocatable: [], failSwapOn: false, oomScoreAdj: 0, makeIPTablesUtilChains: false,
 localStorageCapacityIsolation: false, evictionHard: {memory.available: 1Mi}, imageGCHighThresholdPercent: 100,
 clusterDNS: [10.210.0.1], clusterDomain: cluster.local, resolvConf: "", podLogsDir: "$node/log/pods",
 volumePluginDir: "$node/plugins"}
END
    nsenter --net="/run/netns/node$n" unshare --mount --uts bash -c "
        hostname node$n && mount -t tmpfs none /run && mount --bind $node/log /var/log && mount --make-rshared /
        mount -t overlay none -o lowerdir=/var/lib,upperdir=$node/lib,workdir=\$(mktemp -d -p $node) /var/lib
        containerd --config $node/containerd.toml >logs/containerd$n 2>&1 &
        until ctr -a $node/cri.sock version >/dev/null 2>&1; do sleep 0.2; done
        ctr -a $node/cri.sock -n k8s.io images import images.tar >logs/import$n 2>&1
        exec kubelet --config $node/kubelet.yaml --kubeconfig kubeconfig --root-dir $node/kubelet --cert-dir $node/pki \
            --node-ip 10.210.0.$((n + 10)) --node-labels topology.kubernetes.io/zone=rack$(((n + 1) / 2)) >logs/kubelet$n 2>&1" &
    echo $! >"$node/pid"
done

# Volumes that any node can mount, as network disks are.
for n in $(seq 24); do
    mkdir -p "volumes/$n"
    cat <<END
---
{apiVersion: v1, kind: PersistentVolume, metadata: {name: disk$n}, spec: {capacity: {storage: 10Gi}, accessModes: [ReadWriteOnce],
 local: {path: $dir/volumes/$n}, nodeAffinity: {required: {nodeSelectorTerms: [{matchExpressions: [{key: kubernetes.io/os, operator: Exists}]}]}}}}
END
done | kubectl apply -f - >/dev/null
