#!/usr/bin/env python3
"""Refused files that are valid YAML to the eye and name a usable token. Each host must be announced, and leave with --leave.

--control has only an unknown key.
"""
from capture_host import *

JOIN = "join:\n  token_file: join-token.yaml\n  name: NAME\n  no_earlier_traffic: true\n  leave_file: stopping\n"
BASE = "data_directory: data-NAME\n" + JOIN + "capture:\n  interface: host\n"
FILES = {
    "unknown-key": BASE + "spool_size: 1\n",
    "repeated-key": BASE + "metrics:\n  listen: 127.0.0.1:7699\nmetrics:\n  listen: 127.0.0.1:7698\n",
    "repeated-capture": BASE + "capture:\n  interface: host\n",
    "repeated-nested": BASE + "  interface: host\n",
    "repeated-join-key": BASE.replace("  name:", "  no_earlier_traffic: true\n  name:"),
    "prefix-first": "balancers: [192.0.2.1]\n" + BASE,
    "direction-first": "capture: {interface: host, direction: all}\ndata_directory: data-NAME\n" + JOIN,
    "duration-first": "sample_retention: 15\n" + BASE,
    "size-first": "spool_bytes: 256MiB\n" + BASE,
    "scalar-capture": "capture: host\ndata_directory: data-NAME\n" + JOIN,
    "boolean": BASE.replace("traffic: true", "traffic: maybe"),
    "second-document": BASE + "---\nspool_bytes: 9000000\n",
    "exporter-first": "sflow: {exporters: [switch1]}\n" + BASE,
    "packaged-credential": "credential_file: absent.yaml\n" + BASE,
}


def scenario(cluster):
    cluster.create_cluster(["a"]); cluster.start_members("a"); cluster.wait_for_members("a")
    cluster.add_edge("e1", "r1")
    cluster.run_client("fleet", "token", "create", "autoscaling", "--region", "r1", "--count", 50, "--expires-in", "24h")
    CaptureHost(cluster)
    files = {"unknown-key": FILES["unknown-key"]} if IS_CONTROL else FILES
    list_names = lambda: {edge["name"] for edge in cluster.fetch_json("fleet", "list")}
    for name, text in files.items():
        (cluster.directory / f"{name}.yaml").write_text(text.replace("NAME", name))
        for _ in range(2):
            result = cluster.run_command("edge", "--config", f"{name}.yaml", check=False, timeout=20)
        log_step(name, "announced" if name in list_names() else "HIDDEN", "|", result.stderr.strip()[-150:])
    hidden = set(files) - list_names()
    (cluster.directory / "stopping").touch()
    for name in files:
        cluster.run_command("edge", "--config", f"{name}.yaml", "--leave", check=False)
    time.sleep(2)
    print("hidden:", sorted(hidden), "enrolled after --leave:", sorted(list_names() - {"e1"}))
    print(cluster.run_client("status", check=False).stdout)
    return bool(hidden)


run_scenario(scenario)
