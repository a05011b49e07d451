"""The edge's unit creates /var/lib/sketchmon with mode 0700 for root if it is absent. The edge cannot start, and its host is in no answer.

--control creates that directory as postinst does.
"""
from unit_container import *


def scenario(testbed):
    container = Container(testbed)
    if IS_CONTROL:
        container.create_package_directory()
    with container:
        return container.is_host_hidden()


run_scenario(scenario)
