#!/bin/bash
# Ten minutes of PyTorch on machines of unequal speed: unequal.sh INDEX COORDINATOR FOLDER
#
# Start it at the same time on eleven machines of one core. Machine 0 is the coordinator, 1 to 8 hold
# the groups, and 9 and 10 are spares. Busy loops make four of them three times as slow, and one half
# as slow again. FOLDER/c0.jsonl on machine 0 then has every commit and every eviction.
index=$1 folder=$3 seconds=650
export OMP_NUM_THREADS=1 SPARELINE_INSECURE_NETWORK=true SPARELINE_COORDINATORS=$2:7400
mkdir -p "$folder"

if [ "$index" = 0 ]; then
  (sleep 35 && spareline init) &
  timeout $seconds spareline coordinator --name c0 --dir "$folder/c0" --listen 0.0.0.0:7400 \
    --groups 8 --min-groups 4 --history "$folder/c0.jsonl"
  exit
fi

case $index in 2 | 5 | 9 | 10) loops="0 0" ;; 7) loops=3 ;; *) loops= ;; esac
for niceness in $loops; do
  timeout $seconds nice -n "$niceness" sh -c 'while :; do :; done' &
done
slot=$([ "$index" -le 8 ] && echo "g$((index - 1))r0" || echo spare)
SPARELINE_SLOT=$slot SPARELINE_NAME=h$index SPARELINE_DOMAIN=d$index SPARELINE_DIR=$folder \
  timeout -s KILL $seconds python "$(dirname "$0")/../../examples/gpt.py" --steps 1000000 --batch-size 128
