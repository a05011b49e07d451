"""One customer's cut-off packets keep the alerts of other customers from clearing, in rules without a key. Library: inputs.

"busy" gets steady UDP with 80 bytes of destination options (--live: 208), so the copy lacks the ports. "quiet" gets a flood on UDP port 443 that ends.
--control: 8 bytes of options.
"""
from cut_traffic import *

IS_LIVE = "--live" in sys.argv
RULES = {
    "KeyedStanding": "dimension: customer, key: quiet, filters: {protocol: udp, dst_port: 443}",
    "AnyCustomerPushed": "dimension: customer, filters: {dst_port: 443}",
    "AnyPairPushed": "dimension: customer+dst_port",
    "KeyedPairPushed": "dimension: customer+dst_port, key: quiet+443",
    "PortsOfQuiet": "dimension: dst_port, filters: {customer: quiet}",
    "AnyCustomerStanding": "dimension: customer, filters: {protocol: udp, dst_port: 443}",
    "AnyAddressStanding": "dimension: dst_addr, filters: {protocol: udp, src_port: 40000}",
}


def check_alerts(testbed):
    testbed.start_cluster()
    set_file(testbed, "customers", "prefix,customer\n2001:db8:aa::/48,busy\n2001:db8:bb::/48,quiet\n")
    set_file(testbed, "alerts", "rules:\n" + "".join(f"- {{name: {name}, {rule}, above: 100, unit: packets/s}}\n- {{name: {name}Bits, {rule}, above: 3e5, unit: bit/s}}\n" for name, rule in RULES.items()))
    busy = build_frame("2001:db8:aa::1", port=53, protocol=17, option_lengths=(8 if IS_CONTROL else 208 if IS_LIVE else 80,))
    flood, last_epoch = build_frame("2001:db8:bb::1", protocol=17), get_current_epoch() + 3
    list_frames = lambda epoch: [(busy, 200)] + [(flood, 300)] * (epoch <= last_epoch)
    if IS_LIVE:
        testbed.create_link()
        testbed.start_edge("e1", "--interface", "wire0")
        sender = testbed.open_peer_packet_socket()

        def send_traffic():
            while True:
                for frame, count in list_frames(get_current_epoch()):
                    for _ in range(count // 10):
                        sender.send(frame)
                time.sleep(0.1)
        start_thread(send_traffic)
    else:
        testbed.start_edge("e1", yaml_text=f'sflow:\n  listen: "127.0.0.1:{FIRST_PORT + 10}"\n')
        start_sflow_sender(FIRST_PORT + 10, list_frames, rate=1)
    firing = []
    for epoch in (last_epoch + 1, last_epoch + 6):
        sleep_until(epoch, 7)
        alerts = json.loads(testbed.run_client("alerts", "list", "--format", "json").stdout)["alerts"]
        firing.append(sorted(a["labels"]["alertname"] for a in alerts if not a.get("resolved_at") and not a.get("resolution") and any(s in a["labels"]["key"] for s in ("quiet", "bb::", "443"))))
    print(testbed.run_client("alerts", "list").stdout)
    print("firing for quiet during its flood:", firing[0], "\nfiring 50 s after it, expected none:", firing[1])
    if len(firing[0]) != 2 * len(RULES):
        raise SetupError("not every rule fired")
    return bool(firing[1])


run_scenario(check_alerts)
