#!/usr/bin/env python3
"""A customer map is accepted without a column that excludes or adds prefixes, if its cell does not begin with a bare prefix. Library: inputs.

--control has the same prefixes without brackets or words. --harmless checks that columns which change nothing are accepted under --ignore-columns.
"""
from capturefile import *

CAPTURE = build_pcap([ETHERNET_HEADER + build_udp_packet(address) for address in ["10.1.2.3"] * 5 + ["10.1.9.1"] * 3 + ["10.2.0.1"] * 2])
IS_HARMLESS = "--harmless" in sys.argv
if IS_HARMLESS:
    CASES = [("Parent Range", "10.0.0.0 - 10.255.255.255", 8), ("Parent Network", "10.0.0.0 255.0.0.0", 8), ("IPv6 Gateway", "fe80::1/64", 8), ("Network DNS", "8.8.8.8, 8.8.4.4", 8)]
elif IS_CONTROL:
    CASES = [("Excluded Prefixes", "10.1.9.0/24", 5), ("Exclusions", "10.1.9.0/24", 5), ("Additional Prefixes", "10.2.0.0/24", 10)]
else:
    CASES = [("Excluded Prefixes", '["10.1.9.0/24"]', 5), ("Excluded Prefixes", "{10.1.9.0/24}", 5), ("Exclusions", "DMZ: 10.1.9.0/24", 5), ("Exclusions", "10.1.9.*", 5),
             ("Exclusions", "10.1.9.0/255.255.255.0", 5), ("Additional Prefixes", '["10.2.0.0/24"]', 10)]


def run_test():
    has_bug = False
    for header, cell, expected in CASES:
        text = 'Customer,Prefix,%s\nAcme,10.1.0.0/16,"%s"\n' % (header, cell.replace('"', '""'))
        exit_code, answer, error_text = run_analyze(CAPTURE, "--dimension", "customer", *(["--ignore-columns", header] if IS_HARMLESS else []), customers=text)
        count = list_counts(answer).get("Acme", 0) if answer else None
        print(f"{header} = {cell}: exit code {exit_code}, Acme {count}, expected {expected} {error_text.strip()}")
        has_bug |= count != expected and (IS_HARMLESS or exit_code == 0)
    return has_bug


run_scenario(run_test)
