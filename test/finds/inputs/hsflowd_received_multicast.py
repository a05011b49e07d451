#!/usr/bin/env python3
"""A healthy host with hsflowd's `pcap { dev = eth0 }` is degraded by each sampled broadcast or multicast that it receives. Library: inputs.

hsflowd finds a sample's interfaces by its MAC addresses (mod_pcap.c, takeSample in readPackets.c). It states received unicast as
(eth0, internal), sent packets as (internal, eth0), and a received multicast, of which neither address is local, as (0, 0).
Each epoch has 200 received and 200 sent unicast samples, and --count=N (default 1) multicast samples. --control has no multicast.
"""
from testbed import *
from sflow_agent import *

MULTICAST_COUNT = 0 if IS_CONTROL else next((int(part[8:]) for part in sys.argv if part.startswith("--count=")), 1)
EXPORTERS = ", exporters: [{address: 192.0.2.1, sampled_direction: ingress}]" if "--sampled-direction" in sys.argv else ""
INTERFACE_INDEX, UNICAST_COUNT = 2, 200


def run_test(testbed):
    testbed.start_cluster()
    testbed.start_edge("edge", yaml_text=f'sflow: {{listen: "127.0.0.1:{FIRST_PORT + 15}", direction: both{EXPORTERS}}}\n')
    agent, start, first_epoch = Agent(FIRST_PORT + 15), time.time(), get_current_epoch() + 1

    def send_samples():
        for epoch in range(first_epoch, first_epoch + 7):
            indexes = iter(range(UNICAST_COUNT))

            def send_datagram():
                samples = [agent.build_flow_sample(INTERFACE_INDEX, INTERFACE_INDEX, INTERNAL_INDEX), agent.build_flow_sample(INTERFACE_INDEX, INTERNAL_INDEX, INTERFACE_INDEX)]
                if 50 <= next(indexes) < 50 + MULTICAST_COUNT:
                    record = build_header_record(5353)
                    samples.append(agent.build_flow_sample(INTERFACE_INDEX, 0, 0, record[:24] + bytes.fromhex("01005e0000fb") + record[30:]))
                agent.send_datagram(int(1000 * (time.time() - start)), *samples)
            send_evenly(send_datagram, epoch, UNICAST_COUNT, 0.1, 9.9)

    start_thread(send_samples)
    has_bug = False
    for epoch in range(first_epoch + 1, first_epoch + 4):
        for direction in "ingress", "egress":
            answer = testbed.fetch_count("edge", epoch, [443, 5353], "--direction", direction)
            print(direction, describe_answer(answer))
            has_bug |= answer["partial"]
    print(run_shell("grep WARN edge.log | cut -c1-300 | tail -3"))
    return has_bug


run_scenario(run_test)
