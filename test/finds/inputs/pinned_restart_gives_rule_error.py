#!/usr/bin/env python3
"""A restart of an eBPF edge with pins, which loses no epoch, must give no rule an error on calm traffic.

The edge has 1,000 packets/s to 50 addresses. The rules on dst_addr have a threshold of 500 packets/s.
--control: no restart. Library: inputs. Takes 80 s.
"""
from testbed import *


def run_test(testbed):
    testbed.start_cluster()
    testbed.create_link()
    edge_flags = ["--interface", "wire0", "--pin-directory", "/sys/fs/bpf/edge"]
    testbed.start_edge("edge", *edge_flags)
    rule = {"dimension": "dst_addr", "above": 500, "unit": "packets/s"}
    pathlib.Path("alerts.yaml").write_text(json.dumps({"rules": [rule | {"name": "any"}, rule | {"name": "idle", "key": "192.0.2.1"}, rule | {"name": "port", "dimension": "dst_port", "key": "53"}]}))
    run_shell(f"{BINARY} alerts set alerts.yaml --config cluster/client.yaml")
    sender, restart_epoch = testbed.open_peer_packet_socket(), get_current_epoch() + 4
    frames = [build_udp_frame(443, destination=f"203.0.113.{index}") for index in range(50)]
    start_thread(lambda: [send_evenly(lambda: [sender.send(frame) for frame in frames], epoch, 200) for epoch in range(restart_epoch - 3, restart_epoch + 4)])
    def read_errors(label):
        evaluations = json.loads(testbed.run_client("alerts", "list", "--format", "json").stdout)["evaluations"]
        errors = {name: evaluation["error"] for name, evaluation in evaluations.items() if evaluation.get("error")}
        print(label, errors)
        return errors
    sleep_until(restart_epoch, 4)
    if read_errors("before the restart:"):
        raise SetupError("a rule has an error before the restart")
    if not IS_CONTROL:
        testbed.stop_process("edge")
        testbed.start_edge("edge", *edge_flags)
    print("pushed:", describe_answer(testbed.fetch_count("edge", restart_epoch, [443])))
    print("pulled:", describe_answer(testbed.fetch_count("edge", restart_epoch, ["203.0.113.1"], dimension="dst_addr")))
    sleep_until(restart_epoch + 3, 4)
    return read_errors("30 s after the restart:")


run_scenario(run_test)
