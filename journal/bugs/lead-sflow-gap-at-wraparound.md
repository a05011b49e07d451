# A gap that ended at the wraparound of sFlow's sequence was no loss

Found by the review of the edge, with random captures for `analyze --sflow`.

**How it showed.** A capture lacked the 100 datagrams before number 0, and its answer was complete. A live edge had the same fault.

**Cause.** An advance of over 64 to a number below 64 was a restart, whatever the previous number. That rule is for an agent that restarts above 2^31.

**Fix.** Such an advance is a restart only if it exceeds 2^20. The uptime cannot decide, since an agent can restart without a reboot. A restart within 2^20 numbers of the wraparound now adds those to one epoch's loss.

**Tests.** `TestSequenceNumbers` and `TestSFlowPartsShowOnlyTheirGapsInAnyOrder`.
