#!/usr/bin/env bash
# Usage: unshare -n record.sh RELEASED_BINARY keyed|count|late|site OUTPUT_ARCHIVE
#
# Runs a coordinator and two edges of a released binary for about four minutes, and archives
# their stored data with that binary's answers. It needs python3 and curl, and its own
# network namespace, because it uses the default ports. With `late`, the data has a firing
# alert, and late summaries that history has yet to record. With `site`, it has a relay's
# bundles, a segment, sample rows and a scheduled backup, which need release 069217c1.
set -euo pipefail
binary=$(realpath "$1") sketch=$2 archive=$(realpath "$3")
ip link set lo up
cd "$(mktemp -d)"
mkdir output

python3 - "$sketch" <<'PYTHON'
import random, struct, sys
random.seed(1)
for name in ("fra-1", "syd-1", "fra-2"):
    with open(name + ".pcap", "wb") as capture:
        capture.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 96, 1))
        for index in range(4000):
            source, server = int(random.paretovariate(1)) % 16, random.randrange(1, 4)
            udp = struct.pack(">HHHH", 40000, random.choice((53, 80, 443, 443)), 8, 0)
            if index % 5:
                header = b"\x08\x00\x45" + bytes(8) + b"\x11\0\0" + bytes((198, 18, source, 1, 203, 0, 113, server))
            else:
                prefix = b"\x20\x01\x0d\xb8\0"
                header = b"\x86\xdd\x60" + bytes(5) + b"\x11\x40" + prefix + bytes((source,)) + bytes(10) + prefix + b"\xff" + bytes(10)
            frame = bytes(12) + header + udp
            capture.write(struct.pack("<IIII", 1 + index // 10, index % 10 * 100000, len(frame), random.randrange(64, 1515)) + frame)
            # One burst of sources makes a command large enough for a segment.
            for source in random.sample(range(1 << 16), 4000) if (sys.argv[1], name, index) == ("site", "fra-2", 450) else ():
                frame = bytes(12) + b"\x08\x00\x45" + bytes(8) + b"\x11\0\0" + struct.pack(">BHB", 10, source, 1) + bytes((203, 0, 113, 1)) + udp
                capture.write(struct.pack("<IIII", 1 + index // 10, 0, len(frame), random.randrange(64, 1515)) + frame)
PYTHON
printf 'prefix,customer\n203.0.113.1/32,acme\n203.0.113.2/32,b+c\n2001:db8:ff::/48,acme\n' >customers.csv

url=http://127.0.0.1:7700/api/v1
admin=(--config cluster/client.yaml)
options=(--sketch "$sketch")
if [[ $sketch == late ]]; then options=(--retention 30s); fi
if [[ $sketch == site ]]; then options=(); fi
"$binary" init cluster --shard a=127.0.0.1 "${options[@]}" --anonymous-reads
config=$(find cluster -name coordinator.yaml)
if [[ $sketch == site ]]; then
	mkdir output/scheduled
	echo "backups: {directory: $PWD/output/scheduled, interval: 1m}" >>"$config"
fi
start_coordinator() {
	"$binary" coordinator --config "$config" 2>>coordinator.log &
	coordinator=$!
	until "$binary" fleet list "${admin[@]}" >/dev/null 2>&1; do sleep 0.2; done
}
start_edges() {
	edges=()
	for name; do
		"$binary" edge --credential "credentials/$name.yaml" --data-directory "$name" --pcap "$name.pcap" 2>>"$name.log" &
		edges+=($!)
	done
}
stop() { kill "$@"; wait "$@" || true; }
get_epoch() { echo $(($(date +%s) / 10)); }
wait_for_epoch() { until (($(get_epoch) >= $1)); do sleep 0.2; done; sleep "$2"; }
format_epoch() { date -u -d "@$(($1 * 10))" +%FT%TZ; }
# Appends a request and its answer to a file, one line each.
record() { printf '%s\n%s\n' "$2" "$(curl -sS "$url/$2" | tr -d '\n')" >>"output/$1"; }
record_epoch() {
	for parameters in dimension={src_prefix,customer,dst_port,customer%2Bsrc_prefix,customer%2Bdst_port}\&measure={packets,bytes} \
		'dimension=dst_port&region=fra' 'dimension=src_prefix&edge=syd-1'; do
		record "$1" "top?epoch=$2&$parameters"
	done
}
# A crash leaves the newest writes in the write-ahead log.
crash_coordinator() {
	kill -KILL $coordinator
	wait $coordinator || true
	date -u +%FT%TZ >output/time
	cp -r "$(dirname "$config")/data" output/replica
}
write_archive() { tar -C output --owner=0 --group=0 --sort=name -czf "$archive" .; }
record_late_summaries() {
	echo 'rules: [{name: AcmeTraffic, dimension: customer, key: acme, above: 1, unit: packets/s}]' >alerts.yaml
	"$binary" alerts set alerts.yaml "${admin[@]}"
	first=$(($(get_epoch) + 4))
	wait_for_epoch $first 2
	stop $coordinator
	wait_for_epoch $((first + 3)) 2
	stop "${edges[@]}"
	start_coordinator
	start_edges fra-1
	# The spooled epochs of syd-1 pass the retention.
	wait_for_epoch $((first + 10)) 5
	curl -sS "$url/alerts" >output/alerts
	times="start=$(format_epoch $first)&end=$(format_epoch $((first + 3)))"
	stop "${edges[@]}"
	count_accepted() { curl -sS "${url%/api/v1}/metrics" | awk '/summaries_total.outcome="accepted"/ { print $2 }'; }
	expected_count=$(($(count_accepted) + 3))
	start_edges syd-1
	# History records an epoch only once it has been stable for 250 ms.
	until (($(count_accepted) >= expected_count)); do :; done
	crash_coordinator
	stop "${edges[@]}"
	start_coordinator
	sleep 15
	for parameters in dimension={src_prefix,customer}\&measure={packets,bytes} 'dimension=dst_port&region=syd'; do
		record answers "top?$times&$parameters"
	done
	stop $coordinator
}
record_site() {
	"$binary" fleet add fra-2 --region fra "${admin[@]}"
	"$binary" fleet relay add fra-a --region fra --address 127.0.0.1:7703 "${admin[@]}"
	"$binary" relay --credential credentials/fra-a.relay 2>>relay.log &
	others=($! "${edges[@]}")
	start_edges fra-2
	minute=$((($(get_epoch) + 2 + 5) / 6 * 6))
	# Sample rows are readable 80 s after their epoch at the latest.
	wait_for_epoch $((minute + 15)) 5
	stop "${edges[@]}" "${others[@]}"
	for epoch in $((minute + 1)) $((minute + 4)); do
		record_epoch answers $epoch
		record answers "top?epoch=$epoch&dimension=src_prefix&edge=fra-1"
	done
	times="start=$(format_epoch $minute)&end=$(format_epoch $((minute + 6)))"
	for parameters in dimension={src_prefix,customer,edge} dimension={dst_addr,protocol%2Bsrc_port}\&source=rows; do
		record answers "top?$times&$parameters"
	done
	# The next scheduled backup has all of that.
	sleep 75
	crash_coordinator
}

start_coordinator
"$binary" customers set customers.csv "${admin[@]}"
"$binary" fleet add fra-1 --region fra "${admin[@]}"
"$binary" fleet add syd-1 syd-2 --region syd "${admin[@]}"
start_edges fra-1 syd-1
if [[ $sketch == late || $sketch == site ]]; then
	if [[ $sketch == late ]]; then record_late_summaries; else record_site; fi
	write_archive
	exit
fi
# The stored epochs include a whole minute, which history has rolled up.
minute=$((($(get_epoch) + 2 + 5) / 6 * 6))
wait_for_epoch $((minute + 9)) 7
for epoch in $((minute + 1)) $((minute + 8)); do record_epoch answers $epoch; done
for range in "$minute $((minute + 6))" "$((minute + 2)) $((minute + 8))"; do
	read -r start end <<<"$range"
	times="start=$(format_epoch "$start")&end=$(format_epoch "$end")"
	for parameters in dimension={src_prefix,customer,customer%2Bdst_port}\&measure={packets,bytes} 'dimension=dst_port&region=fra'; do
		record answers "top?$times&$parameters"
	done
done
"$binary" backup output/backup --config "$config"
crash_coordinator

# The edges spool two epochs. The answers about those come from delivering the spools.
wait_for_epoch $((minute + 11)) 3
stop "${edges[@]}"
for name in fra-1 syd-1; do
	mkdir "output/$name"
	cp "$name/spool" "output/$name/"
	grep -E '^(edge_id|token):' "credentials/$name.yaml" >"output/$name/credential.yaml"
done
start_coordinator
start_edges fra-1 syd-1
wait_for_epoch $((minute + 13)) 0
for epoch in $((minute + 9)) $((minute + 10)); do record_epoch spool-answers $epoch; done
stop "${edges[@]}" $coordinator
write_archive
