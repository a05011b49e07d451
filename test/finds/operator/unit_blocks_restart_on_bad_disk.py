#!/usr/bin/env python3
"""A running edge under the shipped unit is restarted while its disk is full (or, with --read-only, read-only).

Expected: it reports from memory, as the binary does. The bug: systemd never executes it, and every epoch is missing. --control has the fault, and no restart.
"""
from systemd_guest import *


def scenario(cluster):
    guest = Guest(cluster)
    guest.start_cluster()
    guest.build_image()
    guest.start_guest()
    try:
        guest.wait_for_traffic()
        time.sleep(12)
        # SysRq u remounts read-only although files are open, as errors=remount-ro does.
        fault = "sync; echo u >/proc/sysrq-trigger; sleep 2" if "--read-only" in sys.argv else "fallocate -x -l 400M /filler; cat /dev/zero >>/filler; sync; cat /dev/zero >>/filler"
        log_step(guest.run_command(f"{fault}; touch /probe; df /; {'' if IS_CONTROL else 'systemctl restart sketchmon-edge'}"))
        first_epoch = get_epoch() + 2
        sleep_until(first_epoch + 3, 5)
    finally:
        guest.print_console(line_count=10)
    return "complete" not in guest.check_epochs(first_epoch, first_epoch + 3).values()


run_scenario(scenario)
