#!/bin/bash
# Prints the delays of alerts on a new cluster of three coordinators and 200 edges. It needs jq and Alertmanager,
# and uses the default ports, so run it in a network namespace of its own.
#
#   bench/alerts/delay.sh BINARY FLOODS
set -euo pipefail
binary=$1 flood_count=$2
directory=$(mktemp -d -p /dev/shm)
pids=()
trap 'kill "${pids[@]}" 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
cd "$directory"

"$binary" init cluster --shard a=127.0.0.1,b=127.0.0.2,c=127.0.0.3 >/dev/null
cat >alertmanager.yaml <<YAML
route: {receiver: loadgen, group_by: ['...'], group_wait: 0s}
receivers: [{name: loadgen, webhook_configs: [{url: "http://127.0.0.1:9095"}]}]
YAML
prometheus-alertmanager --config.file alertmanager.yaml --storage.path alertmanager --web.listen-address 127.0.0.1:9093 --cluster.listen-address '' 2>/dev/null &
pids+=($!)
for name in a b c; do
	"$binary" coordinator --config "cluster/$name/coordinator.yaml" 2>"$name.log" &
	pids+=($!)
done
workload=(--scenario steady --edges 200)
until "$binary" status --config cluster/client.yaml >/dev/null 2>&1; do
	for pid in "${pids[@]}"; do kill -0 "$pid"; done
	sleep 1
done
"$binary" loadgen enroll --config cluster/client.yaml "${workload[@]}" --credentials credentials >/dev/null
workload+=(--first-epoch $(($(date +%s) / 10 + 2)) --flood-interval 1370ms)
"$binary" loadgen "${workload[@]}" --credentials credentials --spool spool >/dev/null 2>&1 &
pids+=($!)
"$binary" loadgen alerts --config cluster/client.yaml "${workload[@]}" --alertmanager http://127.0.0.1:9093 --count "$flood_count" |
	jq -r 'to_entries[] | "\(.key) \(.value.notification | "missed \(.missed_count) p50 \(.p50_seconds) p95 \(.p95_seconds) max \(.max_seconds)")"'
