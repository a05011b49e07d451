"""A new leader converts a spooled summary, the edge is killed before the acknowledgement, and it repeats the original after the upgrade. Library: inputs.

Run with --mixed. Derived from rollback_resend.py. --late: the edge returns after the retention of 2 minutes. --control: no header is cut off.
"""
import itertools
import queue
import re
import shutil
from cut_traffic import *

has_flag = lambda name: f"--{name}" in sys.argv
NAMES = "abc" if has_flag("second-refusal") or has_flag("failover") or has_flag("mixed") else "a"
DELAY_SECONDS = 0.2


def start_proxy(port, listen_port):
    """Delay the connections to port. Replies wait while the returned event is clear."""
    is_open = threading.Event()
    is_open.set()
    listener = socket.create_server(("127.0.0.1", listen_port))
    run_shell(f"nft add rule ip proxy output ip saddr 127.0.0.1 tcp dport {port} dnat to 127.0.0.1:{listen_port}")

    def forward(source, target, is_reply):
        chunks = queue.Queue()

        def write_chunks():
            with contextlib.suppress(OSError):
                while True:
                    due, data = chunks.get()
                    time.sleep(max(0, due - time.time()))
                    if is_reply:
                        is_open.wait()
                    if not data:
                        return target.shutdown(socket.SHUT_RDWR)
                    target.sendall(data)
        start_thread(write_chunks)
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                chunks.put((time.time() + DELAY_SECONDS, data))
        chunks.put((time.time() + DELAY_SECONDS, b""))

    def accept_connections():
        while True:
            client, _ = listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", port), source_address=("127.0.0.2", 0))
            except OSError:
                client.close()
                continue
            for source, target in (client, server), (server, client):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                start_thread(forward, source, target, source is server)
    start_thread(accept_connections)
    return is_open


def wait_until(read_value, timeout=45):
    deadline = time.time() + timeout
    while not (value := read_value()):
        if time.time() > deadline:
            raise SetupError(f"a condition was not met within {timeout} s")
        time.sleep(0.005)
    return value


def check_rollback(testbed):
    old_binary = build_old_release()
    configuration = lambda name: f"cluster/{name}/coordinator.yaml"
    start_members = lambda binary, names=NAMES: [testbed.start_process(name, binary, "coordinator", "--config", configuration(name)) for name in names]
    stop_members = lambda names=NAMES: [testbed.stop_process(name) for name in names]
    start_edge = lambda: testbed.start_edge("e1", yaml_text=f'sflow:\n  listen: "127.0.0.1:{FIRST_PORT + 10}"\n' + "  direction: both\n" * has_flag("both"))
    run_shell(f"{old_binary} init cluster --retention 2m --shard " + ",".join(f"{name}=127.0.0.1:{FIRST_PORT + 3 * index}" for index, name in enumerate(NAMES)))
    start_members(old_binary)
    wait_until(lambda: testbed.run_client("fleet", "list").returncode == 0)
    testbed.enroll_edge("e1")
    run_shell(f"{old_binary} backup a.backup --config {configuration('a')}")
    ports = re.findall(r"127\.0\.0\.1:(\d+)", pathlib.Path("credentials/e1.yaml").read_text())
    run_shell("nft add table ip proxy && nft 'add chain ip proxy output { type nat hook output priority -100; }'")
    for index, port in enumerate(sorted(ports)[:len(NAMES)]):
        start_proxy(int(port), FIRST_PORT + 12 + index)
    stop_members()
    start_members(BINARY)
    start_edge()
    cut, whole = build_frame("2001:db8:aa::1", protocol=17, option_lengths=(8 if IS_CONTROL else 80,)), build_frame("2001:db8:bb::1")
    if has_flag("both"):
        build_sample, sources = Agent.build_flow_sample, itertools.cycle((1, 2))
        Agent.build_flow_sample = lambda agent, _, *arguments, **options: build_sample(agent, next(sources), *arguments, **options)
    start_sflow_sender(FIRST_PORT + 10, lambda _: [(cut, 1 + has_flag("both")), (whole, 100)])
    print("upgraded:", describe_answer(testbed.fetch_count("e1", get_current_epoch() + 2, [443])))
    stop_members()
    first = get_current_epoch()
    sleep_until(first + 2, 2)
    if len(NAMES) > 1:
        testbed.stop_process("e1")
    for name in NAMES:
        shutil.rmtree(f"cluster/{name}/data")
    run_shell(f"{old_binary} restore a.backup --config {configuration('a')} --accept-data-loss")
    start_members(old_binary)
    if len(NAMES) > 1:
        wait_until(lambda: pathlib.Path("a.log").read_text().count("promoted a member") >= 2)
        time.sleep(1)
        if not has_flag("mixed"):
            start_edge()
    fetch = lambda epoch, *flags: testbed.fetch_count("e1", epoch, [443], *flags)
    if has_flag("conflict") or has_flag("restart"):
        answer = wait_until(lambda: (answer := fetch(first)) and not answer["coverage"]["missing"] and answer)
        testbed.stop_process("e1", signal.SIGKILL)
        print("before the edge's crash:", describe_answer(answer))
        if has_flag("conflict"):
            stop_members()
            start_members(BINARY)
            wait_until(lambda: fetch(first))
            print("confirm:", testbed.run_client("fleet", "confirm", "--ignore-unknown").returncode)
            print("after the upgrade:", describe_answer(fetch(first)))
        start_edge()
    elif has_flag("mixed"):
        wait_until(lambda: testbed.run_client("fleet", "list").returncode == 0)
        stop_members("a")
        start_members(BINARY, "a")
        for _ in range(12):
            time.sleep(3)
            if re.search(r"(?m)^\W*(\d+\s+)?a\s.*leader", status := testbed.run_client("status").stdout):
                break
            name = re.search(r"(?m)^0\s+([bc])\s+leader", status)[1]
            testbed.stop_process(name, signal.SIGKILL)
            time.sleep(2)
            start_members(old_binary, name)
        print(status, testbed.run_client("fleet", "confirm", "--ignore-unknown").returncode)
        start_edge()
    wait_until(lambda: (answer := fetch(first)) and not answer["coverage"]["missing"])
    testbed.stop_process("e1", signal.SIGKILL)
    format_time = lambda epoch: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(10 * epoch))
    fetch_range = lambda: json.loads(testbed.run_client("count", 443, "-d", "dst_port", "--start", format_time(first), "--end", format_time(first + 2), "--format", "json").stdout)
    print("before the edge's crash:", describe_answer(fetch(first)))
    for name in "bc":
        stop_members(name)
        start_members(BINARY, name)
        time.sleep(5)
    wait_until(lambda: "UNFINISHED" not in testbed.run_client("status").stdout)
    if has_flag("late"):
        wait_until(lambda: time.sleep(3) or not fetch(first + 1), 600)
        time.sleep(15)
    print("before the repeat:", describe_answer(fetch_range()))
    start_edge()
    time.sleep(20)
    answer = fetch_range()
    print("after the repeat:", describe_answer(answer))
    print(run_shell("grep -E 'WARN|ERROR' e1.log | cut -c1-260 | tail -4; grep -E 'summary refused|ERROR' ?.log | cut -c1-240 | tail -4"))
    return "identity_conflict" in json.dumps(answer)


run_scenario(check_rollback)
