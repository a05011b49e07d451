#!/usr/bin/env python3
"""A customer map is accepted without a column that adds or excludes prefixes. Library: inputs.

Each case passes if the map is refused or gives the expected count. --control uses headers and cells that the manual lists.
--cluster repeats the first two cases with `customers set` and a replayed capture.
"""
import testbed
from capturefile import *

# The capture has 5 packets to 10.1.2.3, 3 to 10.1.9.1, 2 to 10.2.0.1 and 7 to 2001:db8::1.
CASES = [("Customer,Prefix,Exclude\nAcme,10.1.0.0/16,10.1.9.0/24\n", 5), ("Customer,Prefix,IPv6 Prefix\nAcme,10.1.0.0/16,2001:db8::/48\n", 15)] if IS_CONTROL else [
    ("Customer,Prefix,Excluded Prefix\nAcme,10.1.0.0/16,10.1.9.0/24\n", 5),
    ("Customer,Subnet,IPv6\nAcme,10.1.0.0/16,2001:db8::/48\n", 15),
    ("Customer,Subnet,Exclude Subnets\nAcme,10.1.0.0/16,10.1.9.0/24\n", 5),
    ("Customer,CIDR,Exclusions\nAcme,10.1.0.0/16,10.1.9.0/24\n", 5),
    ("Customer,CIDR,IPv6 Block\nAcme,10.1.0.0/16,2001:db8::/48\n", 15),
    ('Customer,Prefix,IPv6 Prefix\nAcme,10.1.0.0/16,"2001:db8::/48, 2001:db9::/48"\n', 15),
    ("Customer,Prefix,Additional Prefixes\nAcme,10.1.0.0/16,10.2.0.0/24 10.3.0.0/24\n", 10),
]
IPV6_FRAME = bytes(12) + b"\x86\xdd" + struct.pack(">IHBB", 6 << 28, 8, 17, 64) + 2 * socket.inet_pton(socket.AF_INET6, "2001:db8::1") + struct.pack(">HHHH", 4000, 443, 8, 0)
CAPTURE = build_pcap([ETHERNET_HEADER + build_udp_packet(address) for address in ["10.1.2.3"] * 5 + ["10.1.9.1"] * 3 + ["10.2.0.1"] * 2] + [IPV6_FRAME] * 7)


def run_analyze_test():
    has_bug = False
    for text, expected in CASES:
        exit_code, answer, error_text = run_analyze(CAPTURE, "--dimension", "customer", customers=text)
        count = list_counts(answer).get("Acme", 0) if answer else None
        print(f"{text!r}: exit code {exit_code}, Acme {count}, expected {expected} {error_text.strip()}")
        has_bug |= exit_code == 0 and count != expected
    return has_bug


def run_cluster_test(bed):
    bed.start_cluster()
    pathlib.Path("capture.pcap").write_bytes(CAPTURE + CAPTURE[24:] * 1999)
    has_bug = False
    for text, expected in CASES[:2]:
        expected *= 2000
        pathlib.Path("customers.csv").write_text(text)
        result = bed.run_client("customers", "set", "customers.csv", "--confirm")
        print(repr(text), result.returncode, result.stdout, result.stderr)
        if result.returncode != 0:
            continue
        testbed.sleep_until(testbed.get_current_epoch() + 2, 2)
        epoch = testbed.get_current_epoch() + 1
        bed.start_edge("edge", "--pcap", "capture.pcap").wait()
        answer = bed.fetch_count("edge", epoch, ["Acme"], dimension="customer")
        print(f"expected {expected}; {testbed.describe_answer(answer)}")
        has_bug |= not answer["partial"] and not answer["results"][0]["lower"] <= expected <= answer["results"][0]["upper"]
    return has_bug


testbed.run_scenario(run_cluster_test) if "--cluster" in sys.argv else run_scenario(run_analyze_test)
