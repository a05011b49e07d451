"""The volume of /var/lib/sketchmon fails to mount (nofail). systemd never runs the edge, and its host is in no answer.

--control mounts a healthy volume.
"""
from unit_container import *


def scenario(testbed):
    container = Container(testbed)
    container.create_package_directory()
    source = "What=tmpfs\nType=tmpfs\nOptions=nofail,mode=755" if IS_CONTROL else "What=/etc/corrupt.img\nType=tmpfs\nOptions=nofail,size=invalid"
    write_file("units/var-lib-sketchmon.mount", f"[Mount]\nWhere=/var/lib/sketchmon\n{source}\n")
    run_shell("ln -s ../var-lib-sketchmon.mount units/multi-user.target.wants")
    with container:
        return container.is_host_hidden()


run_scenario(scenario)
