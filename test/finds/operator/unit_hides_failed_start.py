#!/usr/bin/env python3
"""An autoscaled host boots with a full disk (or, with --read-only, a read-only root) under the shipped unit.

Expected: the host is missing from its first start. The bug: the epochs with its traffic are complete and short, also after it has joined.
--control boots with a healthy disk. --existing-directory keeps the full disk, and puts an empty data directory into the image.
"""
from systemd_guest import *


def scenario(cluster):
    guest = Guest(cluster)
    guest.start_cluster()
    fault, repair = "fallocate -x -l 400M /filler; cat /dev/zero >>/filler; sync; cat /dev/zero >>/filler; true", "rm /filler"
    if "--read-only" in sys.argv:
        fault, repair = "mount -o remount,ro /dev/nvme0n1 /", "mount -o remount,rw /dev/nvme0n1 /"
    guest.build_image({} if IS_CONTROL else {"usr/local/bin/guest-network": GUEST_FILES["usr/local/bin/guest-network"] + fault + "\n"},
                      "install -d -m 700 -o sketchmon-edge -g sketchmon-edge /var/lib/sketchmon/edge" if "--existing-directory" in sys.argv else "true")
    cluster.wait_for_complete_epoch()
    guest.start_guest()
    try:
        first_epoch = guest.wait_for_traffic()
        sleep_until(first_epoch + 3, 4)
        print(cluster.run_client("status").stdout)
        guest.print_console(line_count=8)
        guest.check_epochs(first_epoch + 1, first_epoch + 3)
        log_step("repair", guest.run_command(f"df /; {'true' if IS_CONTROL else repair}"))
        wait_until(lambda: "guest-" in cluster.run_client("fleet", "list").stdout, 60, "the host joins")
        sleep_until(get_epoch() + 3, 4)
    finally:
        guest.print_console(line_count=8)
    return "SHORT" in guest.check_epochs(first_epoch, get_epoch()).values()


run_scenario(scenario)
