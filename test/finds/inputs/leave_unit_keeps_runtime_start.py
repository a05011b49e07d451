"""The leave unit lacks --runtime-directory, so it keeps the copy of a failed start. A join later in that boot is dated from it.

The host's traffic is stopped between the leave and the join. --control adds the flag to the leave unit.
"""
from unit_container import *


def scenario(testbed):
    container = Container(testbed)
    container.create_package_directory()
    if IS_CONTROL:
        run_shell(r"sed -i 's|--leave$|--leave --runtime-directory /run/sketchmon-edge\nReadWritePaths=-/run/sketchmon-edge|' units/sketchmon-edge-leave.service")
    with container:
        epoch, config_text = get_current_epoch() + 1, container.config.read_text()
        sleep_until(epoch + 1, 2)
        container.config.write_text(config_text.replace("wire0", "absent0"))
        container.run_command("sh -c 'systemctl restart sketchmon-edge; sleep 2; systemctl stop traffic sketchmon-edge; touch /run/sketchmon-host-stopping; systemctl stop sketchmon-edge-leave'")
        if container.fetch_count(epoch + 3)["partial"]:
            raise SetupError("the host has not left")
        container.config.write_text(config_text)
        container.run_command("systemctl start sketchmon-edge traffic")
        container.fetch_count(epoch + 4)
        return container.fetch_count(epoch + 3)["partial"]


run_scenario(scenario)
