"""testfeeds-3: `edge --interface A --interface B` counts only B, and answers are complete. Library: inputs."""
from testbed import IS_CONTROL, SetupError, build_udp_frame, describe_answer, get_current_epoch, run_scenario, send_evenly, sleep_until

PACKET_COUNT = 1000


def check_total(testbed):
    testbed.start_cluster()
    senders = []
    for index in range(2):
        testbed.create_link(index)
        senders.append(testbed.open_peer_packet_socket(index))
    flags = ["--interface", "wire0,wire1"] if IS_CONTROL else ["--interface", "wire0", "--interface", "wire1"]
    process = testbed.start_edge("e1", *flags)
    epoch = get_current_epoch() + 2
    sleep_until(epoch)
    if process.poll() is not None and not IS_CONTROL:
        print("the edge refused the flags:", open("e1.log").read())
        return False
    send_evenly(lambda: [sender.send(build_udp_frame(443)) for sender in senders], epoch, PACKET_COUNT)
    answer = testbed.fetch_count("e1", epoch, ["443"])
    if answer is None:
        raise SetupError("count was refused")
    print(f"{2 * PACKET_COUNT} packets, {' '.join(flags)}:", describe_answer(answer), open("e1.log").read(), sep="\n")
    return not answer["partial"] and answer["total"] < 2 * PACKET_COUNT


run_scenario(check_total)
