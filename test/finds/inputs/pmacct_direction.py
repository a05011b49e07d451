#!/usr/bin/env python3
"""pmacct's sfprobe, with its default settings, samples both directions and states the device itself as input and as output. Library: inputs.

The host receives 5,000 packets in an epoch and sends 15,000. The ingress must hold 5,000, or be partial.
PMACCTD is Debian's pmacctd. --control captures only inbound packets, with `sampled_direction: ingress`. --tagged states each sample's direction.
--outbound captures only outbound packets, and tells the edge so with `sampled_direction: egress`.
"""
from testbed import *

RECEIVED_COUNT, SENT_COUNT = 5000, 15000


def run_test(testbed):
    testbed.start_cluster()
    testbed.create_link()
    settings = "pcap_direction: in\n" if IS_CONTROL else ""
    exporters = ", exporters: [{address: 192.0.2.1, sampled_direction: ingress}]" if IS_CONTROL else ""
    if "--outbound" in sys.argv:
        settings, exporters = "pcap_direction: out\n", ", exporters: [{address: 192.0.2.1, sampled_direction: egress}]"
    if "--tagged" in sys.argv:
        pathlib.Path("tags.map").write_text("set_tag=1 filter='dst host 10.1.0.1' jeq=index\nset_tag=2 filter='src host 10.1.0.1' jeq=index\nset_tag2=7 label=index\n")
        settings = "pre_tag_map: tags.map\nsfprobe_direction[probe]: tag\nsfprobe_ifindex[probe]: tag2\n"
    pathlib.Path("pmacctd.conf").write_text(
        f"pcap_interface: wire0\nplugins: sfprobe[probe]\nsampling_rate: 10\nsfprobe_receiver: 127.0.0.1:{FIRST_PORT + 15}\nsfprobe_agentip: 192.0.2.1\n{settings}")
    testbed.start_edge("edge", yaml_text=f'sflow: {{listen: "127.0.0.1:{FIRST_PORT + 15}", direction: both{exporters}}}\n')
    exporter = testbed.start_process("pmacctd", os.environ.get("PMACCTD", "pmacctd"), "-f", "pmacctd.conf")
    with testbed.enter_peer():
        remote = socket.socket(type=socket.SOCK_DGRAM)
    local, first_epoch, has_bug = socket.socket(type=socket.SOCK_DGRAM), get_current_epoch() + 1, False
    local.bind(("10.1.0.1", 443))
    remote.bind(("10.1.0.2", 40000))

    def exchange_packets():
        remote.sendto(bytes(100), ("10.1.0.1", 443))
        for _ in range(SENT_COUNT // RECEIVED_COUNT):
            local.sendto(bytes(1200), ("10.1.0.2", 40000))

    thread = start_thread(lambda: [send_evenly(exchange_packets, first_epoch + index, RECEIVED_COUNT, 0, 10) for index in range(6)])
    for epoch in range(first_epoch + 2, first_epoch + 5):
        for direction, expected in ("ingress", RECEIVED_COUNT), ("egress", SENT_COUNT):
            answer = testbed.fetch_count("edge", epoch, ["udp"], "--direction", direction, dimension="protocol")
            print(f"{direction}: expected {expected}; {describe_answer(answer)}")
            has_bug |= not answer["partial"] and not 0.8 < answer["total"] / expected < 1.2
    print("ingress bytes: expected", RECEIVED_COUNT * 142, describe_answer(testbed.fetch_count("edge", epoch, [443, 40000], "--measure", "bytes")))
    thread.join()
    if exporter.poll() is not None:
        raise SetupError("pmacctd has exited")
    testbed.stop_process("pmacctd", signal.SIGINT)
    return has_bug


run_scenario(run_test)
