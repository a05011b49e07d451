"""Cases of a short copy in `analyze`. Library: inputs (capturefile, sflow_agent). --control copies 256 bytes, or the whole frame.

Default: a 128-byte sFlow header ends before the TCP flags inside a balancer's Geneve, whose inner and outer destination are equal,
  and the agent adds an IP record of the outer packet. Port 443 must be counted, or the answer be partial.
--egress: a snapshot of 54 bytes ends inside the addresses of tagged IPv6 frames from a local prefix. The egress answer must count them, or be partial.
--malformed: one IPv6 packet whose extension header claims 2,048 bytes in a frame of 456, at a snapshot of 256. It has no port, so the answer must be complete.
"""
from capturefile import *
from sflow_agent import pack_record, pack_words

MODE = next((mode for mode in ("egress", "malformed") if f"--{mode}" in sys.argv), "record")
SYN = struct.pack(">HHIIBBHHH", 40000, 443, 1, 0, 0xA0, 0x02, 65535, 0, 0) + b"\x01" * 20


def build_ipv4(source, destination, protocol, payload):
    return struct.pack(">BBHHHBBH", 0x45, 0, 20 + len(payload), 1, 0, 64, protocol, 0) + socket.inet_aton(source) + socket.inet_aton(destination) + payload


def build_ipv6(protocol, payload):
    addresses = b"".join(socket.inet_pton(socket.AF_INET6, address) for address in ("2001:db8:1::1", "2001:db8:aa::1"))
    return struct.pack(">IHBB", 6 << 28, len(payload), protocol, 64) + addresses + payload


def build_udp(port, payload):
    return struct.pack(">HHHH", 50000, port, 8 + len(payload), 0) + payload


def build_cut_pcap(frames, snapshot_bytes):
    snapshot_bytes = 65535 if IS_CONTROL else snapshot_bytes
    return build_pcap([]) + b"".join(struct.pack("<IIII", 1, 0, len(frame[:snapshot_bytes]), len(frame)) + frame[:snapshot_bytes] for frame in frames)


def check_capture():
    if MODE == "record":
        geneve = struct.pack(">BBHIHBB", 9, 0, 0x6558, 256, 0xFF00, 1, 8) + bytes(32) + ETHERNET_HEADER + build_ipv4("198.51.100.1", "10.0.0.1", 6, SYN)
        frame = ETHERNET_HEADER + build_ipv4("10.99.0.1", "10.0.0.1", 17, build_udp(6081, geneve))
        header = frame[:256 if IS_CONTROL else 128]
        records = pack_record(1, pack_words(1, len(frame) + 4, 4, len(header)) + header + bytes(-len(header) % 4))
        records += pack_record(3, pack_words(len(frame) - 14, 17, 0x0A630001, 0x0A000001, 50000, 6081, 0, 0))
        datagrams = [pack_words(5, 1, 0xC0000201, 0, number, number * 100, 1) + pack_record(1, pack_words(number, 1, 1000, number * 1000, 0, 1, 2, 2) + records) for number in range(1, 101)]
        capture = build_pcap([ETHERNET_HEADER + build_ipv4("192.0.2.1", "192.0.2.2", 17, build_udp(6343, datagram)) for datagram in datagrams])
        flags, expected = ["--sflow", "--balancers", "10.99.0.0/24"], 100000
    elif MODE == "egress":
        capture = build_cut_pcap([bytes(12) + b"\x81\x00\x00\x07\x86\xdd" + build_ipv6(6, struct.pack(">HH", 443, 40000) + SYN[4:])] * 1000, 54)
        flags, expected = ["--direction", "egress", "--local-prefixes", "2001:db8:1::/48"], 1000
    else:
        capture = build_cut_pcap([ETHERNET_HEADER + build_udp_packet()] * 1000 + [bytes(12) + b"\x86\xdd" + build_ipv6(60, bytes([17, 255]) + bytes(400))], 256)
        flags, expected = [], 1000
    exit_code, answer, _ = run_analyze(capture, "--dimension", "dst_port", "--key", "443", *flags)
    row = answer["results"][0]
    print(f"expected {expected} for port 443; exit code {exit_code}, partial={answer['partial']}, total={answer['total']}, estimate={row['estimate']}, upper={row['upper']}")
    return answer["partial"] if MODE == "malformed" else not answer["partial"] and row["upper"] < expected


run_scenario(check_capture)
