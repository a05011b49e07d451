#!/usr/bin/env python3
"""`curl --data @FILE` removes the line breaks of a customer map. With three columns, the API reads one long header and clears the map.

--control uses --data-binary.
"""
from testbed import *


def run_test(testbed):
    testbed.start_cluster()
    pathlib.Path("customers.csv").write_text("prefix,customer,port\n10.1.0.0/16,Acme,443\n10.2.0.0/16,Bolt,\n")
    curl, url = 'curl -sS -H "Authorization: Bearer $(cat cluster/admin.token)"', f"http://127.0.0.1:{FIRST_PORT}/api/v1"
    version = run_shell(f"{curl} {url}/catalog-version").strip()
    status = run_shell(f"{curl} -X PUT -o reply.json -w '%{{http_code}}' -H 'Sketchmon-Base-Version: {version}' "
                       f"{'--data-binary' if IS_CONTROL else '--data'} @customers.csv {url}/customers")
    reply = json.loads(pathlib.Path("reply.json").read_text())
    print(status, reply)
    if IS_CONTROL:
        return status != "200" or reply["prefix_count"] != 2
    return status != "400" or "line breaks" not in reply["detail"]


run_scenario(run_test)
