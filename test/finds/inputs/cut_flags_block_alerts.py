"""Counted packets whose TCP flags were cut off fire loss alerts for other customers, and block `below` and clearing. Library: inputs.

Default: a switch copies 128 bytes of steady IPv6 TCP with an inline segment routing header of 4 segments, for the customer "busy".
--live: live capture of valid IPv6 UDP packets with 208 bytes of destination options, which any sender can build.
The customer "quiet" gets a flood that then ends. Its `above` alert must clear, and its `below` rule must fire. "idle" gets nothing.
--port: the rules also filter by the destination port, which live capture lacks. --protocol: by the protocol too, so standing queries count them.
--control: the same packets with 3 segments, or with 8 bytes of options.
"""
from sflow_agent import *
from testbed import *

IS_LIVE = "--live" in sys.argv
SCALE = 1 if IS_LIVE else RATE


def build_busy_frame():
    if IS_LIVE:
        length = 8 if IS_CONTROL else 208
        next_header, payload = 60, bytes([17, length // 8 - 1, 0x1E, length - 4]) + bytes(length - 4) + struct.pack(">HHHH", 40000, 443, 108, 1) + bytes(100)
    else:
        count = 3 if IS_CONTROL else 4
        next_header, payload = 43, bytes([6, 2 * count, 4, 0, count - 1, 0, 0, 0]) + bytes(16 * count) + struct.pack(">HHIIBBHHH", 40000, 443, 1, 1, 0x50, 0x10, 999, 0, 0) + bytes(500)
    addresses = b"".join(socket.inet_pton(socket.AF_INET6, address) for address in ("2001:db8:1::1", "2001:db8:aa::1"))
    return bytes.fromhex("0200000000aa0200000000bb86dd") + struct.pack(">IHBB", 6 << 28, len(payload), next_header, 64) + addresses + payload


def check_alerts(testbed):
    testbed.start_cluster()
    pathlib.Path("customers.csv").write_text("prefix,customer\n2001:db8:aa::/48,busy\n203.0.113.0/24,quiet\n192.0.2.0/24,idle\n")
    filters = "dst_port: 443, protocol: udp" if "--protocol" in sys.argv else "dst_port: 443" if "--port" in sys.argv else ""
    common = "dimension: customer, unit: packets/s" + (f", filters: {{{filters}}}" if filters else "")
    pathlib.Path("alerts.yaml").write_text(f"rules:\n- {{name: QuietFlood, key: quiet, above: {100 * SCALE}, {common}}}\n"
        f"- {{name: QuietDown, key: quiet, below: {50 * SCALE}, {common}}}\n- {{name: IdleFlood, key: idle, above: {100 * SCALE}, {common}}}\n")
    for arguments in (("customers", "set", "customers.csv"), ("alerts", "set", "alerts.yaml")):
        if (result := testbed.run_client(*arguments)).returncode != 0:
            raise SetupError(result.stderr)
    if IS_LIVE:
        testbed.create_link()
        testbed.start_edge("e1", "--interface", "wire0")
        sender = testbed.open_peer_packet_socket()
    else:
        testbed.start_edge("e1", yaml_text=f'sflow:\n  listen: "127.0.0.1:{FIRST_PORT + 10}"\n')
        agent = Agent(FIRST_PORT + 10)
    last_flood_epoch, start = get_current_epoch() + 3, time.time()

    def send_traffic():
        for index in range(10**6):
            time.sleep(max(0, start + index / 10 - time.time()))
            for frame in [build_busy_frame()] + [build_udp_frame(443, 200)] * (get_current_epoch() <= last_flood_epoch):
                if IS_LIVE:
                    for _ in range(20):
                        sender.send(frame)
                else:
                    record = pack_record(1, pack_words(1, len(frame) + 4, 4, 128) + frame[:128])
                    agent.send_datagram(100 * index, *(agent.build_flow_sample(1, 1, 2, record) for _ in range(20)))

    start_thread(send_traffic)
    for epoch in (last_flood_epoch, last_flood_epoch + 3):
        print(describe_answer(testbed.fetch_count("e1", epoch, ["busy", "quiet", "idle"], dimension="customer")))
        sleep_until(epoch + 1, 7)
        state = json.loads(testbed.run_client("alerts", "list", "--format", "json").stdout)
        print(testbed.run_client("alerts", "list").stdout)
    firing = sorted(alert["labels"]["alertname"] + ("(loss)" if "loss" in alert["labels"] else "") for alert in state["alerts"] if not alert.get("resolved_at") and not alert.get("resolution"))
    print("expected ['QuietDown'], got", firing)
    return firing != ["QuietDown"]


run_scenario(check_alerts)
