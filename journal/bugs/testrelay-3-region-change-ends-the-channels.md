# A change of region made a relayed edge miss pulls

**Found by** `TestRelayedReadsMatchModel`, seeds 2 and 5, before any release. The test at first excused those pulls for 25 s.

**Symptom.** After `fleet update EDGE --region R`, pulls named the edge as `pull_unreachable`. Without relays, the same command loses no pull.

**Cause.** Each coordinator ended the edge's channel as soon as its catalog had the change. The edge then dialed only its leader at once, and the other coordinators at its dial phase, up to 13 s later.

**Fix.** The coordinator only sends the new list of relays. At its dial phase the edge opens the next route, which may be a connection of its own, and then ends the channel. The former relay gains nothing: a bundle is checked against the edge's region in that epoch, and no new channel opens. The model's excuse is removed, and `TestEdgeThatLeavesItsRelaysRegionMissesNoPull` fails without the fix.

**Rejected.** To dial every coordinator at once shortens the gap to a handshake, but a pull within it still fails.
