# Counts this host, as `sketchmon up` does. docs/containers.md has the steps.
name: sketchmon
services:
  sketchmon:
    image: ${SKETCHMON_IMAGE:-sketchmon}
    command: [up, --interface, "${SKETCHMON_INTERFACE:?name the network interface to count}", --directory, /var/lib/sketchmon]
    network_mode: host
    # A container engine gives added capabilities only to root.
    user: "0"
    cap_drop: [ALL]
    cap_add: [BPF, NET_ADMIN]
    security_opt: ["no-new-privileges:true"]
    read_only: true
    volumes: ["sketchmon:/var/lib/sketchmon"]
    restart: unless-stopped
    stop_grace_period: 30s
volumes:
  # Compose refuses to start without this volume, and so never replaces a lost one with an empty one.
  sketchmon:
    external: true
