#!/bin/bash
# Runs the benchmark, and prints the CPU, the peak memory and the context switches of each of the shard's three members, and the sums.
# With SPOOL_DIRECTORY, such as /dev/shm, the edges' spools are there and not on the coordinators' disk.
# CPU is the mean of the six epochs after WARMUP_EPOCHS (default 2; relays need 3), which include one roll-up of a minute. It needs Linux and pgrep.
#
#   bench/members/run.sh BINARY EDGES [BENCH_FLAG...]
set -euo pipefail
binary=$1 edge_count=$2
shift 2
warmup_count=${WARMUP_EPOCHS:-2} epoch_count=6
directory=$(mktemp -d)
TMPDIR=$directory "$binary" bench --edges "$edge_count" --warmup "$warmup_count" --epochs $((epoch_count + 1)) --interval-epochs 0 "$@" >"$directory/figures.txt" &
bench_pid=$!
spools=$(mktemp -d -p "${SPOOL_DIRECTORY:-$directory}")
trap 'kill $bench_pid 2>/dev/null || true; wait; rm -rf "$directory" "$spools"' EXIT

# The links precede the edges, which start after their enrollment. One process hosts 1,000.
until cluster_directory=$(compgen -G "$directory/sketchmon-demo-*"); do
	kill -0 $bench_pid
	sleep 0.05
done
for ((number = 1; number <= (edge_count + 999) / 1000; number++)); do
	mkdir "$spools/$number"
	ln -sT "$spools/$number" "$cluster_directory/edges-$number"
done

until first_epoch=$(pgrep -aP $bench_pid | grep -om1 -e '--first-epoch [0-9]*' | cut -d' ' -f2); [[ $first_epoch ]]; do
	kill -0 $bench_pid
	sleep 1
done
sleep $(((first_epoch + warmup_count) * 10 + 5 - $(date +%s)))
mapfile -t pids < <(pgrep -P $bench_pid -f 'coordinator --config')
read_cpu_ms() { awk -v rate="$(getconf CLK_TCK)" '{ printf "%d", ($14 + $15) * 1000 / rate }' "/proc/$1/stat"; }
count_switches() { cat "/proc/$1"/task/*/schedstat | awk '{ sum += $3 } END { print sum }'; }
declare -A start_ms start_switches
for pid in "${pids[@]}"; do
	start_ms[$pid]=$(read_cpu_ms "$pid") start_switches[$pid]=$(count_switches "$pid")
done
sleep $((epoch_count * 10))
total_ms=0 total_mib=0
for pid in "${pids[@]}"; do
	cpu_ms=$((($(read_cpu_ms "$pid") - start_ms[$pid]) / epoch_count))
	peak_mib=$(awk '/VmHWM/ { printf "%d", $2 / 1024 }' "/proc/$pid/status")
	total_ms=$((total_ms + cpu_ms)) total_mib=$((total_mib + peak_mib))
	echo "member_cpu_ms $cpu_ms member_peak_mib $peak_mib member_switches $((($(count_switches "$pid") - start_switches[$pid]) / epoch_count))"
done
wait $bench_pid
grep -E '^(missing_edges_max|freshness_seconds|wire_bytes_mean|sampled_packets_mean)' "$directory/figures.txt"
echo "total_cpu_ms $total_ms total_peak_mib $total_mib"
