# testcapture-5: a frame with cut-off addresses was taken for ingress

Found by the review of capture.

**How it showed.** `analyze --direction egress --local-prefixes` gave a complete, exact 0 for 1,000 tagged IPv6 frames with a snapshot length of 54 bytes.

**Cause.** A frame without a source address was not local, so egress dropped it before it looked for a cut-off field.

**Fix.** With local prefixes, such a frame is a lost packet in both directions, and counts in neither.

**Tests.** `TestCutOffAddressesAreLoss` and [`analyze_cut_captures.py --egress`](../process-tests.md).

**Cost.** The ingress total no longer includes those frames.
