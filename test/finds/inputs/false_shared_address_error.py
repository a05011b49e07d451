"""Cut-off packets to an unmapped address give an error to the rule of an idle customer that shares an address. Library: inputs.

The shared address also gets 10 later fragments a second, a fortieth of the threshold. --control: the headers of the unmapped traffic are whole.
"""
from cut_traffic import *


def check_rules(testbed):
    testbed.start_cluster()
    set_file(testbed, "customers", "prefix,customer,port\n2001:db8:aa::/48,host,\n2001:db8:aa::1/128,web,443\n")
    set_file(testbed, "alerts", "rules:\n- {name: Bits, dimension: customer, key: web, above: 4e5, unit: bit/s}\n- {name: Packets, dimension: customer, key: web, above: 100, unit: packets/s}\n")
    testbed.start_edge("e1", yaml_text=f'sflow:\n  listen: "127.0.0.1:{FIRST_PORT + 10}"\n')
    unmapped = build_frame("2001:db8:cc::1", protocol=17, option_lengths=(8 if IS_CONTROL else 80,))
    header = build_frame("2001:db8:aa::1")[:54]
    fragment = header[:18] + struct.pack(">HB", 74, 44) + header[21:] + struct.pack(">BBHI", 17, 0, 1448, 1) + bytes(66)
    start_sflow_sender(FIRST_PORT + 10, lambda _: [(unmapped, 200), (fragment, 10)], rate=1)
    sleep_until(get_current_epoch() + 4, 7)
    print(text := testbed.run_client("alerts", "list").stdout)
    return "cut off" in text


run_scenario(check_rules)
