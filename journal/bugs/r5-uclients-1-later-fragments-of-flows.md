# uclients-1, 5: later fragments of NetFlow were billed to another customer

Found by the tester of clients, with softflowd.

## How it showed

Two customers shared an address, and one owned UDP port 443. Of its 1,500 packets, the 1,000 later fragments were billed to the other, exact and complete.

## Cause

Exporters state 0 for both ports of a later fragment, and `readKeys` took that for port 0. An sFlow record without a raw header had the same mistake.

A second cause lay behind it, which that tester also found with records that have no port fields (uclients-5). The recorder adds one ambiguous sample for each record whose customer is undecided, so a flow of 1,000 packets without ports raised the upper bounds by one packet.

## Fix

A record whose two ports are 0 has no ports and no TCP flags, as a parsed later fragment has none. `addUndecided` adds the other packets of an undecided flow.

## Tests and cost

`TestFlowWithoutPortsIsAmbiguousInAllItsPackets` and `TestIPRecordOfALaterFragmentHasNoPorts`. A real packet from port 0 to port 0 cannot be told from a fragment, and now counts as `none`. Only a record without a port takes a second lookup of its customer.
