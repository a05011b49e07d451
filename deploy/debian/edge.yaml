# The file that "sketchmon fleet add" wrote for this edge, readable by its owner only.
credential_file: /etc/sketchmon/credential.yaml
data_directory: /var/lib/sketchmon/edge

# An autoscaled host has this in place of credential_file. Read docs/autoscaling.md before
# you set the last two keys, which declare when the host's traffic starts and ends.
# join:
#   token_file: /etc/sketchmon/join-token.yaml
#   no_earlier_traffic: true
#   leave_file: /run/sketchmon-host-stopping

# Set exactly one input: capture, sflow or netflow.
capture:
  interface: eth0
  direction: both
# sflow:
#   listen: 192.0.2.10:6343
#   exporters:
#     - {address: 192.0.2.0/24, wire_frames: true}
# netflow:
#   listen: 192.0.2.10:2055
#   exporters:
#     - {address: 192.0.2.1, kind: packets, sampled_direction: ingress}

# Count the tunnels of these load balancers by their inner headers.
# balancers: [192.0.2.0/28]

metrics:
  listen: 127.0.0.1:7699
