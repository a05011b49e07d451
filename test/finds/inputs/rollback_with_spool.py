"""The documented rollback (restore with the old binary) while a new edge has spooled summaries with cut-off samples. Library: inputs.

Each epoch of the outage must be counted afterwards. --control: no header is cut off. $SKETCHMON_2b44958 is the old binary, which is otherwise built from $CHECKOUT.
"""
import shutil
from cut_traffic import *


def check_rollback(testbed):
    old_binary = build_old_release()
    configuration = "cluster/a/coordinator.yaml"
    run_shell(f"{old_binary} init cluster --shard a=127.0.0.1:{FIRST_PORT}")
    testbed.start_process("a", old_binary, "coordinator", "--config", configuration)
    time.sleep(3)
    testbed.start_edge("e1", yaml_text=f'sflow:\n  listen: "127.0.0.1:{FIRST_PORT + 10}"\n')
    cut, whole = build_frame("2001:db8:aa::1", protocol=17, option_lengths=(8 if IS_CONTROL else 80,)), build_frame("2001:db8:bb::1")
    start_sflow_sender(FIRST_PORT + 10, lambda _: [(cut, 1), (whole, 100)])
    sleep_until(get_current_epoch() + 2, 4)
    run_shell(f"{old_binary} backup a.backup --config {configuration}")
    testbed.stop_process("a")
    testbed.start_coordinator("a")
    sleep_until(get_current_epoch() + 3, 4)
    print("upgraded:", describe_answer(testbed.fetch_count("e1", get_current_epoch() - 1, [443])))
    testbed.stop_process("a")
    first = get_current_epoch()
    sleep_until(first + 4, 4)
    shutil.move("cluster/a/data", "upgraded-data")
    run_shell(f"{old_binary} restore a.backup --config {configuration} --accept-data-loss")
    testbed.start_process("a", old_binary, "coordinator", "--config", configuration)
    time.sleep(35)
    print(subprocess.run([old_binary, "fleet", "confirm", "--config", "cluster/client.yaml"], capture_output=True, text=True))
    answers = {epoch: testbed.fetch_count("e1", epoch, [443]) for epoch in range(first, first + 8)}
    for epoch, answer in answers.items():
        print(epoch - first, describe_answer(answer))
    print(run_shell("grep -E 'WARN|ERROR' e1.log | cut -c1-260 | tail -12"))
    return any(not answer or answer["coverage"]["missing"] for answer in answers.values())


run_scenario(check_rollback)
