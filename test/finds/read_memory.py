"""Reads at the documented maxima stay within the memory of the documented machine."""
import concurrent.futures
import json
import os
import pathlib
import re

from harness import case, format_epoch, get_epoch, sleep_until, write_file

WORKLOAD_FLAGS = ["--scenario", "steady", "--edges", 200]
MEMORY_BYTES, CLIENT_COUNT, EPOCH_COUNT = 4 << 30, 4, 42
RULES = """rules:
  - {name: Keys, dimension: src_prefix, above: 1, unit: packets/s}
  - {name: Networks, dimension: src_prefix, prefix_length: 8, baseline_factor: 5, above: 1, unit: packets/s}
  - {name: Regions, dimension: customer, by: region, baseline_factor: 5, above: 1, unit: packets/s}
"""


def list_reads(first_epoch, index):
    """Return each endpoint that reads traffic with its costliest parameters. They differ by index, so that no two reads share a result."""
    span, old_epoch = {"start": format_epoch(first_epoch + index)}, get_epoch() - 5 - index
    networks = [f"{number}.0.0.0/8" for number in range(98)] + ["0.0.0.0/0", "::/0"]
    return [
        ("series", {"dimension": "src_prefix", "key": networks, "step": "10s", **span}),
        ("series", {"dimension": "src_prefix", "key": networks, "step": "1m", **span}),
        ("count", {"dimension": "src_prefix", "key": networks, **span}),
        ("top", {"dimension": "src_prefix", "prefix_length": 16, "limit": 10_000, **span}),
        ("top", {"dimension": "region+src_prefix", "limit": 10_000, **span}),
        ("top", {"dimension": "customer+src_prefix", "limit": 10_000, "epoch": old_epoch}),
        ("changes", {"dimension": "src_prefix", "prefix_length": 16 + index, "limit": 1000, "start": "2m"}),
        ("percentile", {"dimension": "src_prefix", "key": "0.0.0.0/0", **span}),
        ("unusual", {"dimension": "customer", "epoch": old_epoch}),
        ("export", span),
        ("export/steps", {"dimension": "src_prefix", "prefix_length": 16 + index, "step": "1m", "start": "5m"}),
        ("export/percentiles", span),
        ("verdict", {"all_regions": "true", "epoch": old_epoch}),
        ("fleet", {"epochs": 30 + index}),
    ]


@case(is_slow=True)
def no_mix_of_reads_and_rules_exhausts_the_memory(cluster):
    """One coordinator of 4 cores serves 200 edges. Each kind of read runs alone and must be answered, and then all run at once."""
    os.environ["GOMAXPROCS"] = "4"
    replay_flags = ["--replay-file", "fleet.replay", "--replay-epochs", 6]
    cluster.run_command("loadgen", "prepare", *WORKLOAD_FLAGS, *replay_flags)
    cluster.start("a", is_exact=False)
    first_epoch = int(cluster.run_client("loadgen", "enroll", *WORKLOAD_FLAGS, "--credentials", "credentials").stdout.split()[-1])
    cluster.start_process("fleet", cluster.binary, "loadgen", *WORKLOAD_FLAGS, *replay_flags, "--credentials", "credentials", "--first-epoch", first_epoch)
    sleep_until(first_epoch + EPOCH_COUNT, 5)
    cluster.run_client("alerts", "set", write_file("rules.yaml", RULES))

    def send_reads(reads):
        with concurrent.futures.ThreadPoolExecutor(len(reads)) as pool:
            replies = list(pool.map(lambda read: cluster.call_api("a", f"/api/v1/{read[0]}", timeout_seconds=70, **read[1]), reads))
        peak_bytes = int(re.search(r"VmHWM:\s*(\d+)", pathlib.Path(f"/proc/{cluster.processes['a'].pid}/status").read_text())[1]) << 10
        assert peak_bytes < MEMORY_BYTES, f"the coordinator has had {peak_bytes} bytes after {[path for path, _ in reads]}"
        assert all(status in (200, 429, 503) for status, _ in replies), [(status, body[:300]) for status, body in replies if status != 200]
        return [status for status, _ in replies]

    kinds = list(zip(*(list_reads(first_epoch, index) for index in range(CLIENT_COUNT))))
    for reads in kinds:
        assert 200 in send_reads(reads), f"no read like {reads[0]} was answered"
    send_reads([read for reads in kinds for read in reads])
    assert not json.loads(cluster.call_api("a", "/api/v1/top", timeout_seconds=30, dimension="dst_port", epoch=get_epoch() - 2)[1])["partial"]
