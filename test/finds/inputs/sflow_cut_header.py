"""testfeeds-2: a field that an sFlow exporter has cut off counts as `none`, in a complete answer. Library: inputs.

The exporter copies 64 bytes of IPv6 SYN packets. With --tunnel, it copies 128 bytes of the same packets in
Geneve over IPv4, with 24 bytes of options, from a listed balancer. The control copies 256 bytes.
"""
import json
import pathlib
import socket
import struct
import sys
import time

from sflow_agent import RATE, Agent, pack_record, pack_words
from testbed import FIRST_PORT, IS_CONTROL, SetupError, describe_answer, get_current_epoch, run_scenario, sleep_until, start_thread

IS_TUNNEL = "--tunnel" in sys.argv
HEADER_BYTES = 256 if IS_CONTROL else 128 if IS_TUNNEL else 64
SAMPLES_PER_SECOND = 50


def build_ipv6_frame(source, protocol, payload):
    addresses = socket.inet_pton(socket.AF_INET6, source) + socket.inet_pton(socket.AF_INET6, "2001:db8:aa::1")
    return bytes(12) + b"\x86\xdd" + struct.pack(">IHBB", 6 << 28, len(payload), protocol, 64) + addresses + payload


def build_record():
    syn = struct.pack(">HHIIBBHHH", 40000, 443, 1, 0, 0xA0, 0x02, 65535, 0, 0) + b"\x01" * 20
    frame = build_ipv6_frame("2001:db8:1::1", 6, syn)
    if IS_TUNNEL:
        geneve = struct.pack(">BBHI", 6, 0, 0x6558, 1 << 8) + struct.pack(">HBB", 0xFF00, 1, 5) + bytes(20) + frame
        datagram = struct.pack(">HHHH", 50000, 6081, 8 + len(geneve), 0) + geneve
        frame = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(datagram), 1, 0, 64, 17, 0, 10, 99, 0, 1, 10, 0, 0, 1) + datagram
    header = frame[:HEADER_BYTES]
    return pack_record(1, pack_words(1, len(frame) + 4, 4, len(header)) + header + bytes(-len(header) % 4))


def check_flags(testbed):
    testbed.start_cluster()
    port = FIRST_PORT + 10
    testbed.start_edge("e1", yaml_text=f'sflow:\n  listen: "127.0.0.1:{port}"\n' + ('balancers: [10.99.0.0/24]\n' if IS_TUNNEL else ""))
    pathlib.Path("alerts.yaml").write_text("rules: [{name: SynFlood, dimension: dst_port, key: 443, filters: {tcp_flags: syn}, above: 10000, unit: packets/s}]\n")
    if (result := testbed.run_client("alerts", "set", "alerts.yaml")).returncode != 0:
        raise SetupError(result.stderr)
    agent, record, start = Agent(port), build_record(), time.time()

    def send_samples():
        for index in range(10**6):
            time.sleep(max(0, start + index / 10 - time.time()))
            agent.send_datagram(100 * index, *(agent.build_flow_sample(1, 1, 2, record) for _ in range(SAMPLES_PER_SECOND // 10)))

    start_thread(send_samples)
    epoch = get_current_epoch() + 3
    answer = testbed.fetch_count("e1", epoch, ["syn", "none"], dimension="tcp_flags")
    if answer is None:
        raise SetupError("count was refused")
    expected = 10 * SAMPLES_PER_SECOND * RATE
    print(f"{expected} SYN packets to port 443, headers of {HEADER_BYTES} bytes:", describe_answer(answer))
    print("by dst_port:", describe_answer(testbed.fetch_count("e1", epoch, ["443", "6081", "none"])))
    sleep_until(epoch + 1, 7)
    state = json.loads(testbed.run_client("alerts", "list", "--format", "json").stdout)
    print("alerts:", [(alert["key"], alert["estimate"]) for alert in state["alerts"]], "evaluations:", state["evaluations"])
    return not answer["partial"] and answer["results"][0]["upper"] < expected / 2


run_scenario(check_flags)
