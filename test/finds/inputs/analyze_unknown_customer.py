"""testfeeds-6: `analyze --key` prints an exact 0 for a misspelled customer, with no note. Library: inputs."""
import os
import pathlib
import subprocess
import tempfile

from capturefile import ETHERNET_HEADER, IS_CONTROL, build_pcap, build_udp_packet, run_scenario


def check_outputs():
    has_bug = False
    with tempfile.TemporaryDirectory() as directory:
        pathlib.Path(directory, "capture").write_bytes(build_pcap([ETHERNET_HEADER + build_udp_packet()] * 5))
        pathlib.Path(directory, "customers.csv").write_text("prefix,customer\n203.0.113.0/24,Acme\n")
        for output_format in ("table", "csv"):
            command = [os.environ["SKETCHMON"], "analyze", "capture", "--customers", "customers.csv", "-d", "customer", "--key", "Acme" if IS_CONTROL else "acme", "-o", output_format]
            result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
            text = result.stdout + result.stderr
            print(text, "exit code", result.returncode)
            has_bug |= result.returncode == 0 and "acme" in text and "unknown" not in text and "not in the customer map" not in text
    return has_bug


run_scenario(check_outputs)
