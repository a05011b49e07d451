"""Cut-off traffic far below a port rule's threshold gives the rule an error, and keeps its alert from clearing. Library: inputs.

The rule is `dimension: dst_port, key: 443`. The cut-off traffic is a tenth of the threshold.
Default: the threshold is in bit/s. --rates: it is in packets/s, and a second exporter port samples 100 times less. --control: nothing is cut off.
"""
from cut_traffic import *

HAS_TWO_RATES = "--rates" in sys.argv


def check_rule(testbed):
    testbed.start_cluster()
    cut = build_frame("2001:db8:aa::1", port=53, protocol=17, option_lengths=(8 if IS_CONTROL else 80,), payload_bytes=20)
    flood, ordinary, last_epoch = build_frame("2001:db8:bb::1", protocol=17, payload_bytes=1400), build_frame("2001:db8:bb::1", port=80, payload_bytes=1400), get_current_epoch() + 3
    rate = 100
    threshold = f"above: {200 * rate}, unit: packets/s" if HAS_TWO_RATES else f"above: {200 * rate * len(cut) * 8}, unit: bit/s"
    set_file(testbed, "alerts", f"rules:\n- {{name: Flood, dimension: dst_port, key: 443, {threshold}}}\n")
    testbed.start_edge("e1", yaml_text=f'sflow:\n  listen: "127.0.0.1:{FIRST_PORT + 10}"\n')

    def send_traffic():
        agent = Agent(FIRST_PORT + 10)
        for index in range(10**6):
            frames = [(1, cut, rate)] * 2 + [(2, ordinary, rate * (100 if HAS_TWO_RATES else 1))] + [(1, flood, rate)] * 60 * (get_current_epoch() <= last_epoch)
            agent.send_datagram(100 * index, *(agent.build_flow_sample(port, port, 9, pack_record(1, pack_words(1, len(frame) + 4, 4, 128) + frame[:128].ljust(128, b"\0")), rate=port_rate) for port, frame, port_rate in frames))
            time.sleep(0.1)
    start_thread(send_traffic)
    states = []
    for epoch in (last_epoch + 1, last_epoch + 6):
        sleep_until(epoch, 7)
        text = testbed.run_client("alerts", "list").stdout.split("Evidence")[0]
        states.append("\nFlood " in text.split("FIRING")[1])
        print(text)
    if not states[0]:
        raise SetupError("the flood did not fire")
    print(describe_answer(testbed.fetch_count("e1", last_epoch + 5, [443, "none"], "-m", "packets" if HAS_TWO_RATES else "bytes")))
    return states[1]


run_scenario(check_rule)
