#!/bin/bash
# Measures each epoch of flood-all against the mean of the three before the flood. It needs jq and pgrep.
#
#   bench/flood/run.sh BINARY EDGES SEED [KILL_SECONDS]
#
# With KILL_SECONDS, the leader is killed that long after the flood's start.
set -euo pipefail
binary=$1 edge_count=$2 seed=$3 kill_seconds=${4:-}
flood_epoch=4
directory=$(mktemp -d)
TMPDIR=$directory "$binary" bench --scenario flood-all --edges "$edge_count" --seed "$seed" --warmup 1 --epochs 7 --interval-epochs 0 \
	--report "$directory/report.json" >"$directory/figures.txt" &
bench_pid=$!
trap 'kill $bench_pid 2>/dev/null || true; wait; rm -rf "$directory"' EXIT

if [[ $kill_seconds ]]; then
	until first_epoch=$(pgrep -aP $bench_pid | grep -om1 -e '--first-epoch [0-9]*' | cut -d' ' -f2); [[ $first_epoch ]]; do
		kill -0 $bench_pid
		sleep 1
	done
	sleep $(((first_epoch + flood_epoch) * 10 - 5 - $(date +%s)))
	leader=$("$binary" status --config "$directory"/sketchmon-demo-*/cluster/client.yaml --format json | jq -r '.shards[0].leader')
	sleep $(((first_epoch + flood_epoch) * 10 + kill_seconds - $(date +%s)))
	kill -KILL "$(pgrep -P $bench_pid -f "/${leader}[/.]")"
fi
wait $bench_pid

jq -r --argjson flood $flood_epoch '
	def round2: . * 100 | round / 100;
	[.epochs[] | select(.epoch < $flood)] as $calm
	| def ratio(field): "\(field / ([$calm[] | field] | add / length) | round2)";
	(["epoch", "MB", "uplink", "core-s", "cpu", "GB", "memory", "fresh", "exact"], (.epochs[] | [
		.epoch, (.summary_bytes / 1e6 | round2), ratio(.summary_bytes), (.coordinator_cpu_seconds | round2), ratio(.coordinator_cpu_seconds),
		(.coordinator_memory_bytes / 1e9 | round2), ratio(.coordinator_memory_bytes), (.freshness_seconds | round2), .final.total == .true_packets
	]) | @tsv), "election_count \(.election_count)"' "$directory/report.json"
