#!/usr/bin/env python3
"""An autoscaled host whose edge.yaml is refused is in no answer and not in `status`, although the file names a valid join token.

The default trigger is `balancers:` without a value, which 2b44958 accepts. --no-input, --small-spool and --unknown-key are other refused files.
--control makes the start fail on a missing interface, which is announced.
"""
from capture_host import *


def scenario(cluster):
    cluster.create_cluster(["abc"]); cluster.start_members("abc"); cluster.wait_for_members("abc")
    cluster.add_edge("e1", "r1"); create_join_token(cluster, "r1")
    host = CaptureHost(cluster)
    path = cluster.directory / "host.yaml"
    text = path.read_text()
    if IS_CONTROL:
        path.write_text(text.replace("interface: host", "interface: absent"))
    elif "--no-input" in sys.argv:
        path.write_text(text.replace("capture: {interface: host}\n", ""))
    else:
        path.write_text(text + ("spool_bytes: 1000000\n" if "--small-spool" in sys.argv else "spool_size: 9000000\n" if "--unknown-key" in sys.argv else "balancers:\n"))
    first_epoch = cluster.wait_for_complete_epoch() + 2
    sleep_until(first_epoch - 1, 8)
    while get_epoch() < first_epoch + 2:  # This loop is Restart=always with RestartSec=1.
        result = cluster.run_command("edge", "--config", "host.yaml", check=False)
        if get_epoch() >= first_epoch and time.time() < first_epoch * 10 + 17:
            host.send_packets(50); host.sent_count = getattr(host, "sent_count", 0) + 50
        time.sleep(1)
    log_step("edge exits with", result.returncode, result.stderr.strip()[-200:])
    (cluster.directory / "stopping-host").touch()  # The host shuts down, and sketchmon-edge-leave.service runs.
    log_step("--leave exits with", cluster.run_command("edge", "--config", "host.yaml", "--leave", check=False).returncode)
    time.sleep(6)
    print(cluster.run_client("status").stdout)
    answer = count_host_packets(cluster, first_epoch, first_epoch + 2)
    log_step("expected", host.sent_count, "or partial; got", describe_answer(answer))
    return not answer["partial"] and answer["results"][0]["upper"] < host.sent_count


run_scenario(scenario)
