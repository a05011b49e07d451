"""Real frames reach an edge, by live capture on veth devices or by sFlow."""
import collections
import concurrent.futures
import itertools
import json
import multiprocessing
import os
import random
import signal
import socket
import struct
import time

from harness import (EPOCH_SECONDS, add_packet_filter, build_udp_frame, case, draw_source_address, get_epoch, read_log, run_shell,
                     sleep_until, start_thread, wait_until, write_file)

UDP_SEGMENT = 103
PORTS, SEGMENT_BYTES, HEADER_BYTES = [443, 80, 53, 123, 9000], 900, 42


def list_rule_errors(cluster):
    return {name: state["error"] for name, state in cluster.fetch_json("alerts", "list")["evaluations"].items() if state.get("error")}


def set_rules(cluster, *rules):
    cluster.run_client("alerts", "set", write_file("alerts.yaml", json.dumps({"rules": [{"unit": "packets/s"} | rule for rule in rules]})))


@case()
def printed_rule_drops_a_bridged_flood_only_with_the_module_that_it_names(cluster):
    """The table has the family inet, whose hooks see the frames that a bridge forwards only with br_netfilter."""
    def build_frame(source_port, port, frame_bytes):
        return build_udp_frame(port, frame_bytes, draw_source_address(), "10.1.1.2", source_port, destination_mac="020000000102")

    def send_traffic():
        while get_epoch() < flood_epoch + 2:
            for frame in random.sample(clients, 20) + random.sample(flood, 128 * (get_epoch() >= flood_epoch)):
                sender.send(frame)
            time.sleep(0.01)

    def count_received():
        return json.loads(cluster.run_on_peer("ip -j -s link show peer1"))[0]["stats64"]["rx"]["packets"]

    def measure_delivered_share(uses_netfilter):
        run_shell(f"sysctl -qw net.bridge.bridge-nf-call-iptables={int(uses_netfilter)}")
        earlier_count = count_received()
        for frame in flood:
            sender.send(frame)
        time.sleep(0.2)
        return (count_received() - earlier_count) / len(flood)

    cluster.start("a", is_exact=False)
    cluster.create_link(0)
    cluster.create_link(1)
    run_shell("ip link add bridge0 up type bridge && ip link set wire0 master bridge0 && ip link set wire1 master bridge0")
    cluster.enroll_edge("e1")
    cluster.start_edge("e1", "--interface", "wire0")
    set_rules(cluster, {"name": "Flood", "dimension": "dst_addr", "above": 5000})
    clients = [build_frame(random.randrange(1024, 65535), 443, random.randrange(80, 1200)) for _ in range(2000)]
    flood = [build_frame(123, random.randrange(1024, 65535), 482) for _ in range(2000)]
    sender, flood_epoch = cluster.open_frame_sender(), get_epoch() + 4
    send_traffic()
    sleep_until(flood_epoch + 2, 6)
    alert_id = cluster.fetch_json("alerts", "list")["alerts"][0]["id"]
    table = cluster.run_client("alerts", "show", alert_id, "--format", "nftables", "--unproved").stdout
    assert "br_netfilter" in table, f"the table does not name the module: {table}"
    assert measure_delivered_share(uses_netfilter=True) >= 1, "the flood does not reach the guest without a rule"
    run_shell(f"nft -f {write_file('mitigation.nft', table)}")
    shares = measure_delivered_share(uses_netfilter=False), measure_delivered_share(uses_netfilter=True)
    assert shares[0] >= 1 and shares[1] <= 0.05, f"without and with br_netfilter, the delivered shares are {shares}, expected 1 and 0"


@case()
def restart_with_pins_gives_rules_on_pulled_fields_no_error(cluster):
    """The new process has taken over the samples of the resumed epoch, and the edge's 1,000 packets/s exceed the threshold."""
    def send_traffic():
        frames, start_time = [build_udp_frame(443, destination=f"203.0.113.{index}") for index in range(50)], time.time()
        for index in range(1 << 30):
            time.sleep(max(0, start_time + index / 20 - time.time()))
            for frame in frames:
                sender.send(frame)

    cluster.start("a", is_exact=False)
    cluster.create_link()
    cluster.enroll_edge("e1")
    flags = "--interface", "wire0", "--pin-directory", "/sys/fs/bpf/edge"
    cluster.start_edge("e1", *flags)
    rule = {"dimension": "dst_addr", "above": 500}
    set_rules(cluster, rule | {"name": "any"}, rule | {"name": "idle", "key": "192.0.2.1"}, rule | {"name": "port", "dimension": "dst_port", "key": "53"})
    sender, restart_epoch = cluster.open_frame_sender(), get_epoch() + 4
    start_thread(send_traffic)
    sleep_until(restart_epoch, 4)
    assert not (errors := list_rule_errors(cluster)), f"the errors before the restart are {errors}"
    cluster.stop_processes("e1")
    cluster.start_edge("e1", *flags)
    assert not (answer := cluster.count_packets(restart_epoch))["partial"], f"the restart has lost its epoch: {answer}"
    sleep_until(restart_epoch + 3, 4)
    assert not (errors := list_rule_errors(cluster)), f"the errors after the restart are {errors}"


@case()
def known_bug_cut_off_packets_to_another_address_give_a_rule_in_bits_an_error(cluster):
    """The customer web is idle. Its shared address gets 10 later fragments a second, a fortieth of the threshold.

    Once this fails because no rule has an error, invert it and remove the known issue.
    """
    def build_frame(destination, next_header, payload):
        addresses = b"".join(socket.inet_pton(socket.AF_INET6, address) for address in ("2001:db8:1::1", destination))
        return bytes.fromhex("0200000000aa0200000000bb86dd") + struct.pack(">IHBB", 6 << 28, len(payload), next_header, 64) + addresses + payload

    cluster.start("a", is_exact=False)
    cluster.run_client("customers", "set", write_file("customers.csv", "prefix,customer,port\n2001:db8:aa::/48,host,\n2001:db8:aa::1/128,web,443\n"))
    rule = {"dimension": "customer", "key": "web"}
    set_rules(cluster, rule | {"name": "Bits", "above": 4e5, "unit": "bit/s"}, rule | {"name": "Packets", "above": 100})
    # The ports follow 80 bytes of destination options.
    unmapped = build_frame("2001:db8:cc::1", 60, bytes([17, 9, 0x1E, 76]) + bytes(76) + struct.pack(">HHHH", 40000, 443, 308, 1) + bytes(300))
    fragment = build_frame("2001:db8:aa::1", 44, struct.pack(">BBHI", 17, 0, 1448, 1) + bytes(66))
    cluster.start_exporter("e1", 210, itertools.cycle([unmapped] * 20 + [fragment]))
    cluster.enroll_edge("e1")
    cluster.start_edge("e1")
    sleep_until(get_epoch() + 4, 7)
    errors = list_rule_errors(cluster)
    assert list(errors) == ["Bits"] and "cut off" in errors["Bits"], f"expected an error about cut-off packets only for Bits, got {errors}"


@case(is_slow=True)
def two_thousand_hosts_join_and_leave_on_four_busy_cores(cluster):
    """A third of the edges are stopped as soon as their request to join is stored. The leader of each shard is killed once."""
    def run_host(index):
        name, generator = f"host{index}", random.Random(index)
        run_shell(f"ip link add {name} up type veth peer name {name}p")
        cluster.start_process(name, cluster.binary, "edge", "--interface", name, "--data-directory", f"data-{name}", "--join-name", name,
                              "--join-token", f"r{index % 2}.token", "--no-earlier-traffic", "--leave-file", f"{name}.leave")
        paths = f"data-{name}/join.yaml", f"data-{name}/credential.yaml"
        wait_until(lambda: any(map(os.path.exists, paths)) or cluster.has_exited(name), 120, f"{name} asks to join")
        time.sleep(generator.choice([0, generator.uniform(0, 0.5), generator.uniform(0, 5)]))
        write_file(f"{name}.leave", "")
        exit_codes = cluster.stop_processes(name)
        run_shell(f"ip link delete {name}")
        assert exit_codes == [0], f"{name} exited with {exit_codes}: {read_log(name)[-500:]}"

    host_count = 2000
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
    cluster.start(shard_count=2, is_exact=False)
    for shard in range(2):
        cluster.add_edge(f"fixed{shard}", "--shard", shard, region=f"r{shard}")
        cluster.create_join_token(f"r{shard}", 2 * host_count, f"r{shard}.token")
    with concurrent.futures.ThreadPoolExecutor(80) as pool:
        hosts = [pool.submit(run_host, index) for index in range(host_count)]
        for shard in range(2):
            hosts[(shard + 1) * host_count // 3].result()
            leader = cluster.find_leader(shard)
            cluster.stop_processes(leader, signal_number=signal.SIGKILL)
            cluster.start_coordinators(leader)
    for host in hosts:
        host.result()
    cluster.expect_exact(get_epoch() + 2)
    assert sorted(edges := cluster.list_edges()) == ["fixed0", "fixed1"], f"the roster is {edges}"


def open_sockets(cluster, index):
    """Return a socket that sends GSO buffers and its destination, by direction and service port."""
    sockets, client = {}, cluster.open_peer_socket(socket.AF_INET, socket.SOCK_DGRAM, (f"10.1.{index}.2", 40000))
    for port in PORTS:
        server = socket.socket(type=socket.SOCK_DGRAM)
        server.bind((f"10.1.{index}.1", port))
        sockets["ingress", port], sockets["egress", port] = (client, server.getsockname()), (server, client.getsockname())
    for sender, _ in sockets.values():
        sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, SEGMENT_BYTES)
    return sockets


def send_random_traffic(sockets, generator, end_time, results):
    """Put the least and the greatest true counts in results, by epoch, direction, port and measure."""
    least, greatest, cpus = collections.Counter(), collections.Counter(), sorted(os.sched_getaffinity(0))
    while time.time() < end_time:
        weights = [generator.random() ** 4 for _ in PORTS]
        max_segment_count, pause_seconds = generator.choice([1, 8, 60]), generator.choice([0.0005, 0.002, 0.05])
        phase_end = min(time.time() + generator.uniform(1, 15), end_time)
        while time.time() < phase_end:
            if generator.random() < 0.02:
                os.sched_setaffinity(0, {generator.choice(cpus)})
            direction, port = generator.choice(["ingress", "egress"]), generator.choices(PORTS, weights)[0]
            payload_bytes = generator.randint(1, max_segment_count * SEGMENT_BYTES)
            sender, address = sockets[direction, port]
            epochs = {get_epoch()}
            sender.sendto(bytes(payload_bytes), address)
            epochs.add(get_epoch())
            segment_count = -(-payload_bytes // SEGMENT_BYTES)
            for epoch in epochs:
                for counts in [greatest, least] if len(epochs) == 1 else [greatest]:
                    counts[epoch, direction, port, "packets"] += segment_count
                    counts[epoch, direction, port, "bytes"] += payload_bytes + segment_count * HEADER_BYTES
            time.sleep(pause_seconds)
    results.put((least, greatest))


def start_capture(cluster, index):
    settings = f"interface: wire{index}, direction: both, pin_directory: /sys/fs/bpf/e{index}, ring_bytes: {1 << (18 + 4 * (index % 2))}"
    cluster.start_edge(f"e{index}", "--config", write_file(f"e{index}.yaml", f"capture: {{{settings}}}"))


def pause_process(process, seconds):
    process.send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    process.send_signal(signal.SIGCONT)


def inject_edge_faults(cluster, index, generator, end_time):
    """Return the epochs that a fault may make missing."""
    name, excused_epochs = f"e{index}", set()
    while time.time() < end_time:
        time.sleep(generator.uniform(1, 9))
        if generator.random() < 0.4:
            sleep_until(get_epoch() + 1, generator.uniform(-0.12, 0.01))
        fault = generator.choice(["restart"] * 4 + ["short pause"] * 3 + ["long pause", "kill", "rename"])
        first_epoch = int((time.time() - 0.2) // EPOCH_SECONDS)
        print(f"{time.time():.2f} {name}: {fault}")
        if fault in ("restart", "kill"):
            cluster.stop_processes(name, signal_number=signal.SIGTERM if fault == "restart" else signal.SIGKILL)
            time.sleep(generator.choice([0, 0, generator.uniform(0, 8.5)]))
            start_capture(cluster, index)
        elif fault == "rename":
            run_shell(f"ip link set wire{index} name other{index}; sleep {generator.uniform(0, 5):.2f}; ip link set other{index} name wire{index}")
        else:
            pause_process(cluster.processes[name], generator.uniform(0, 9) if fault == "short pause" else generator.uniform(10, 25))
        time.sleep(5 if fault == "rename" else 1)
        if fault in ("kill", "long pause", "rename"):
            excused_epochs.update(range(first_epoch, get_epoch() + 1))
    return excused_epochs


def inject_cluster_faults(cluster, generator, end_time):
    while time.time() < end_time:
        time.sleep(generator.uniform(2, 8))
        fault, name = generator.choice(["kill", "pause", "partition", "contract", "customers"]), generator.choice("abc")
        print(f"{time.time():.2f} {name}: {fault}")
        if fault == "kill":
            cluster.stop_processes(name, signal_number=signal.SIGKILL)
            time.sleep(generator.uniform(0, 8))
            cluster.start_coordinators(name)
        elif fault == "pause":
            pause_process(cluster.processes[name], generator.uniform(0, 8))
        elif fault == "partition":
            heal = add_packet_filter(f"tcp dport {cluster.format_ports(1)} drop", hook="input")
            time.sleep(generator.uniform(2, 15))
            heal()
        elif fault == "contract":
            cluster.run_client("contract", "set", write_file("contract.yaml", f"edge: {{relative_error: {generator.choice([0.02, 0.1, 0.25])}}}"), check=False)
        else:
            rows = f"prefix,customer,port\n10.1.0.0/16,all,\n10.9.{generator.randrange(256)}.0/24,all,\n"
            cluster.run_client("customers", "set", write_file("customers.csv", rows), "--confirm", check=False)


@case(is_slow=True)
def answers_hold_the_sent_traffic_while_processes_fail(cluster):
    """For 30 epochs, four edges and three coordinators are killed, paused, cut off and restarted."""
    cluster.start(is_exact=False)
    epochs, queues = range(get_epoch() + 2, get_epoch() + 32), [multiprocessing.Queue() for _ in range(4)]
    end_time = epochs.stop * EPOCH_SECONDS
    for index, queue in enumerate(queues):
        cluster.create_link(index)
        cluster.enroll_edge(f"e{index}")
        start_capture(cluster, index)
        multiprocessing.Process(target=send_random_traffic, args=(open_sockets(cluster, index), random.Random(10 + index), end_time + 1, queue), daemon=True).start()
    sleep_until(epochs.start)
    with concurrent.futures.ThreadPoolExecutor(len(queues)) as pool:
        excused_epochs = [pool.submit(inject_edge_faults, cluster, index, random.Random(100 + index), end_time - 30) for index in range(len(queues))]
        inject_cluster_faults(cluster, random.Random(1), end_time - 20)
    records, row_counts = [queue.get() for queue in queues], collections.Counter()
    time.sleep(10)
    for index, record in enumerate(records):
        for epoch, direction, measure in ((e, d, m) for e in epochs for d in ("ingress", "egress") for m in ("packets", "bytes")):
            answer = cluster.count_packets(epoch, "--edge", f"e{index}", "--direction", direction, "--measure", measure, keys=PORTS)
            if missing := answer["coverage"]["missing"]:
                assert epoch in excused_epochs[index].result() or missing[0]["reason"] == "configuration_mismatch", f"no fault explains {answer}"
                continue
            limits = {port: [counts[epoch, direction, port, measure] for counts in record] for port in PORTS}
            least, greatest = map(sum, zip(*limits.values()))
            assert least <= answer["total"] <= greatest, f"expected a total of {least} to {greatest}, got {answer}"
            for row in [] if answer["partial"] else answer["results"]:
                least, greatest = limits[int(row["key"])]
                row_counts["held" if row["lower"] <= greatest and row["upper"] >= least else "missed"] += 1
    assert row_counts["missed"] < 0.06 * row_counts["held"], f"the bounds of complete answers have the outcomes {row_counts}"
