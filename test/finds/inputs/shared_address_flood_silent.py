"""A flood with cut-off ports to a shared address leaves its customer's `above` rules without an alert or an error. Library: inputs.

The flood is twice the threshold. --control: the customer owns the whole address.
"""
from cut_traffic import *

RULES = {"Customer": "dimension: customer, key: web", "AnyCustomer": "dimension: customer", "Pair": "dimension: customer+dst_port, key: web+443",
    "PortsOfCustomer": "dimension: dst_port, filters: {customer: web}", "Standing": "dimension: customer, key: web, filters: {protocol: udp, dst_port: 443}"}


def check_rules(testbed):
    testbed.start_cluster()
    set_file(testbed, "customers", f"prefix,customer,port\n2001:db8:aa::/48,host,\n2001:db8:aa::1/128,web,{'' if IS_CONTROL else 443}\n")
    set_file(testbed, "alerts", "rules:\n" + "".join(f"- {{name: {name}, {rule}, above: 100, unit: packets/s}}\n" for name, rule in RULES.items()))
    testbed.start_edge("e1", yaml_text=f'sflow:\n  listen: "127.0.0.1:{FIRST_PORT + 10}"\n')
    frame = build_frame("2001:db8:aa::1", protocol=17, option_lengths=(80,))
    start_sflow_sender(FIRST_PORT + 10, lambda _: [(frame, 200)], rate=1)
    sleep_until(get_current_epoch() + 4, 7)
    text = testbed.run_client("alerts", "list").stdout.split("Evidence")[0]
    rules, firing = text.split("FIRING")
    silent = [name for name in RULES if f"\n{name} " not in firing and any(line.startswith(name + " ") and line.rstrip().endswith("packets/s") for line in rules.splitlines())]
    print(text, "rules with neither an alert nor an error, expected none:", silent)
    return bool(silent)


run_scenario(check_rules)
