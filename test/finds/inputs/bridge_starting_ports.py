#!/usr/bin/env python3
"""A stable port sends 3,000 frames in each epoch to two captured bridges, while idle veth ports are added and deleted. Library: inputs.

"forwards" must be missing or have an upper bound near 3,000. "receives" must be complete. The edges have only the user and capabilities of the packaged unit.
--batch=N ports (default 20) are added and then deleted, --pause=SECONDS apart (default 0.05). --add-only deletes none. --control adds none.
"""
import itertools
from testbed import *

get_option = lambda name, default: next((type(default)(part.split("=")[1]) for part in sys.argv if part.startswith(f"--{name}=")), default)
BATCH_SIZE, PAUSE_SECONDS, EPOCH_COUNT, PACKET_COUNT = get_option("batch", 20), get_option("pause", 0.05), get_option("epochs", 8), 3000


def run_test(testbed):
    testbed.start_cluster()
    frame = build_udp_frame(443)
    total = sum(struct.unpack(">10H", frame[14:34]))
    frame = frame[:24] + struct.pack(">H", ~((total & 0xFFFF) + (total >> 16)) & 0xFFFF) + frame[26:]
    bridges = {"forwards": "02:00:00:00:00:cc", "receives": "02:00:00:00:00:aa"}
    for number, (bridge, address) in enumerate(bridges.items()):
        run_shell(f"ip link add {bridge} address {address} up type bridge mcast_snooping 0")
        testbed.create_link(number)
        run_shell(f"ip link set wire{number} master {bridge}")
        testbed.enroll_edge(bridge)
        run_shell(f"mkdir data-{bridge} && chmod 755 . && chown -R 65534 data-{bridge} credentials")
        capabilities = "-all,+bpf,+net_admin"
        testbed.start_process(bridge, "setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "--no-new-privs", f"--bounding-set={capabilities}", f"--inh-caps={capabilities}",
                              f"--ambient-caps={capabilities}", BINARY, "edge", "--credential", f"credentials/{bridge}.yaml", "--data-directory", f"data-{bridge}", "--interface", bridge)
    first_epoch, added_epochs = get_current_epoch() + 3, []
    senders = [testbed.open_peer_packet_socket(number) for number in range(2)]

    def send_frames():
        for epoch in range(first_epoch, first_epoch + EPOCH_COUNT):
            send_evenly(lambda: [sender.send(frame) for sender in senders], epoch, PACKET_COUNT, 1, 8)

    def churn_ports():
        sleep_until(first_epoch, -1)
        numbers = itertools.count()
        while get_current_epoch() < first_epoch + EPOCH_COUNT:
            ports = list(itertools.islice(numbers, BATCH_SIZE))
            pathlib.Path("add.batch").write_text("".join(f"link add port{n} group 7 type veth peer name guest{n}\nlink set port{n} master {list(bridges)[n % 2]} up\nlink set guest{n} up\n" for n in ports))
            run_shell("ip -batch add.batch")
            added_epochs.extend([get_current_epoch()] * BATCH_SIZE)
            time.sleep(PAUSE_SECONDS)
            if "--add-only" not in sys.argv:
                run_shell("ip link delete group 7")

    start_thread(send_frames)
    if not IS_CONTROL:
        start_thread(churn_ports)
    has_bug = False
    for epoch in range(first_epoch, first_epoch + EPOCH_COUNT):
        for bridge in bridges:
            answer = testbed.fetch_count(bridge, epoch, [443])
            is_wrong = answer["partial"] if bridge == "receives" else not answer["coverage"]["missing"] and answer["results"][0]["upper"] < 0.9 * PACKET_COUNT
            print("WRONG" * is_wrong, bridge, added_epochs.count(epoch), "ports added;", describe_answer(answer)[:260])
            has_bug |= is_wrong
    print(run_shell(f"grep CapEff /proc/{testbed.processes['forwards'].pid}/status; ss -f netlink -m -a | grep -o 'rb[0-9]*' | sort | uniq -c; grep -h 'WARN\\|ERROR' forwards.log receives.log | cut -c1-250 | tail -6"))
    return has_bug


run_scenario(run_test)
