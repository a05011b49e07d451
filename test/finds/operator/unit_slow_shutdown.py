#!/usr/bin/env python3
"""The traffic service drains for 30 s at the shutdown. --stopped stops the edge first, --crash kills it during the drain, and --target orders the service through a target."""
from systemd_guest import *


def scenario(cluster):
    guest = Guest(cluster); guest.start_cluster()
    files = {"etc/systemd/system/traffic.service.d/drain.conf": "[Service]\nExecStop=/bin/sh -c '" + ("sleep 3; kill -9 $$(systemctl show -p MainPID --value sketchmon-edge); " if "--crash" in sys.argv else "") + "sleep 30'\n"}
    if "--target" in sys.argv:
        files["etc/systemd/system/sketchmon-edge.service.d/traffic.conf"] = "[Unit]\nBefore=serving.target\n"
        files["etc/systemd/system/serving.target"] = "[Unit]\n"
        files["etc/systemd/system/traffic.service.d/order.conf"] = "[Unit]\nWants=serving.target\nAfter=serving.target\n"
    guest.build_image(files); cluster.wait_for_complete_epoch(); guest.start_guest()
    try:
        first_epoch = guest.wait_for_traffic(); time.sleep(15)
        if "--stopped" in sys.argv: log_step("stop", guest.run_command("systemctl stop sketchmon-edge"))
        log_step("poweroff"); guest.power_off(); log_step("off"); time.sleep(25)
    finally:
        guest.print_console(line_count=22)
    return "SHORT" in guest.check_epochs(first_epoch + 1, get_epoch() - 1).values()


run_scenario(scenario)
