# inputs-9, 10: sFlow's `ignore` and reloads

Found by the tester of inputs.

## How it showed

A second sender of a listed agent counted although `ignore` had its source address, which doubled a complete total (9). A reload of a quiet exporter's settings made the edge missing until that exporter's next datagram (10).

## Cause

`ignore` was read only for a datagram that had been refused for another reason. A reload replaced the exporter with an unheard one.

## Fix

An ignored source address never adds, moves or keeps an exporter. A prefix that also contains the agent's address is exempt, since `ignore: [0.0.0.0/0]` would otherwise silence every listed agent. A reload changes the device in place, and forgets only what it has learned by the former settings.

## Tests and cost

`TestIgnoredSourceAddressNeverCounts` and `TestReloadKeepsAQuietExporterAlive`. A relay in `ignore` no longer forwards listed agents; the edge is then missing, and names them.
