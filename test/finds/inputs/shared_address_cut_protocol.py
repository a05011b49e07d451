"""A packet to a shared IPv6 address whose copy ends before the protocol goes to the wrong customer in a complete answer. Library: inputs.

2,000 UDP packets an epoch for port 443 (customer "web") have a hop-by-hop header and a destination options header. Default: sFlow of 128 bytes. --live: live capture.
--control: only the ports are cut off, which leaves the customer undecided.
"""
from cut_traffic import *

IS_LIVE = "--live" in sys.argv


def check_customers(testbed):
    testbed.start_cluster()
    set_file(testbed, "customers", "prefix,customer,ports\n2001:db8:aa::/48,host,\n2001:db8:aa::1/128,web,443\n")
    set_file(testbed, "alerts", "rules:\n- {name: WebFlood, dimension: customer, key: web, above: 100, unit: packets/s}\n"
        "- {name: WebDown, dimension: customer, key: web, below: 50, unit: packets/s}\n- {name: HostFlood, dimension: customer, key: host, above: 100, unit: packets/s}\n")
    # Every packet must be sampled, since a 95% interval of a sampled count misses it in some runs.
    set_file(testbed, "contract", "edge: {relative_error: 0.01, min_share: 0.001, min_packets: 10}\nbudgets: {edge_sample_rate: 100000000}\n")
    length = 208 if IS_LIVE else 80
    frame = build_frame("2001:db8:aa::1", protocol=17, option_lengths=(length,) if IS_CONTROL else (length, 8))
    epoch = get_current_epoch() + 3
    if IS_LIVE:
        testbed.create_link()
        testbed.start_edge("e1", "--interface", "wire0")
        sender = testbed.open_peer_packet_socket()
        start_thread(lambda: [send_evenly(lambda: sender.send(frame), epoch + offset, 2000) for offset in range(-1, 2)])
    else:
        testbed.start_edge("e1", yaml_text=f'sflow:\n  listen: "127.0.0.1:{FIRST_PORT + 10}"\n')
        start_sflow_sender(FIRST_PORT + 10, lambda _: [(frame, 200)], rate=1)
    answer = testbed.fetch_count("e1", epoch, ["web", "host"], dimension="customer")
    print("expected web=2000 and host=0 within the bounds; got", describe_answer(answer))
    print(describe_answer(testbed.fetch_count("e1", epoch, ["web+443"], dimension="customer+dst_port")))
    print(testbed.run_client("alerts", "list").stdout)
    web, host = answer["results"]
    return not answer["partial"] and (web["upper"] < 2000 or host["lower"] > 0)


run_scenario(check_customers)
