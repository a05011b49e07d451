"""edge.yaml misspells data_directory. The edge's unit announces the host from STATE_DIRECTORY, which the leave unit lacks, so it never leaves.

--control misspells another key.
"""
from unit_container import *


def scenario(testbed):
    container = Container(testbed)
    container.create_package_directory()
    text = container.config.read_text()
    container.config.write_text(text + "spool_size: 9000000\n" if IS_CONTROL else text.replace("data_directory", "data_dir"))
    with container:
        if container.is_host_hidden():
            raise SetupError("the host was not announced")
        container.power_off()
        answer = container.fetch_count(get_current_epoch() + 2)
        print("after the shutdown, the edges are", container.list_edges())
        return answer["partial"]


run_scenario(scenario)
