"""testfeeds-5: PUT /contract and PUT /alerts accept a body without its required properties, and erase those settings. Library: queries/lib."""
import json
import urllib.error
import urllib.request

from cluster import IS_CONTROL, Cluster, require, run_scenario


def check_partial_bodies():
    with Cluster(machines="a") as cluster:
        token = (cluster.directory / "cluster/admin.token").read_text().strip()

        def call_api(path, body=None, version=None):
            headers = {"Authorization": f"Bearer {token}", **({} if version is None else {"Sketchmon-Base-Version": str(version)})}
            request = urllib.request.Request(f"http://127.0.0.1:{cluster.first_port}/api/v1/{path}", json.dumps(body).encode() if body else None,
                                             headers, method="PUT" if body else "GET")
            try:
                with urllib.request.urlopen(request) as response:
                    return response.status, json.load(response)
            except urllib.error.HTTPError as error:
                return error.code, json.load(error)

        contract = call_api("contract")[1]
        contract["budgets"]["edge_sample_rate"] = 500_000
        status, _ = call_api("contract", contract if IS_CONTROL else {"budgets": contract["budgets"]}, call_api("catalog-version")[1])
        target = call_api("contract")[1]["fleet"]
        print("PUT /contract:", status, "fleet target:", target)

        config = {"alertmanagers": [f"http://127.0.0.1:{cluster.first_port + 20}"],
                  "rules": [{"name": "Flood", "dimension": "src_prefix", "above": 5000, "unit": "packets/s"}]}
        status, state = call_api("alerts", config, 0)
        require(status == 200, f"PUT /alerts gave {status}: {state}")
        config["rules"][0]["above"] = 6000
        status, _ = call_api("alerts", config if IS_CONTROL else {"rules": config["rules"]}, state["config_version"])
        urls = call_api("alerts")[1]["alertmanagers"]
        print("PUT /alerts:", status, "alertmanagers:", urls)
        return target["relative_error"] == 0 or not urls


run_scenario(check_partial_bodies)
