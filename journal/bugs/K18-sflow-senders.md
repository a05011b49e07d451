# K18: the edge cannot verify a sender

Known from the manual. Still open.

## How it showed

Without `exporters`, a stray sender of the first minute counts for good. With a list, a new switch is only logged, and answers stay complete.

## Cause

sFlow has no authentication, and a datagram does not state whether its agent is meant to count.

## Fix

None exists within the released configuration. A stray sender and a wanted one can send the same bytes at the same times, so any rule treats them alike. Requiring the list stops every edge that has none. Marking an unlisted agent makes the documented way to ignore a second exporter of the same packets partial for good, and leaves no way to silence a stray sender.

## Test and cost

`TestKnownBugSenderCannotBeVerified`.

## Fixed later, by a declaration

See [sFlow declarations](../sflow-declarations.md). `TestNewSwitchCountsOrDegradesUnlessItIsIgnored` replaces the expected failure.
