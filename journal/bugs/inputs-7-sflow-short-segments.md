# inputs-7, inputs-12: segments of an exported buffer

Found by the review of the inputs, with constructed datagrams. The work on the eBPF fixes pointed out the flags.

## How it showed

With `mtu: 1500`, QUIC datagrams of 1,200 bytes gave a complete answer of at most 28.6 million packets for 32 million. Every segment also had its buffer's TCP flags and the mean length.

## Cause

A sample states no segment size, and `mtu` was taken for it. It is only the upper limit.

## Fix

The estimate stays. The further packets that a buffer would be at `min_mtu`, by default 1,228, are loss. A payload that is a multiple of the full segment has shown its size, and adds none. The first and the last segment count by themselves where they differ.

Two ways to keep such a host complete were considered and rejected. A larger sample weight covers the bias in one epoch, but variances add over a range more slowly than biases do. Inferring segment sizes from common divisors misses every buffer with a short last segment.

## Test and cost

`TestBoundsHoldSegmentsBelowMTU` and `TestSegmentsHaveTheirOwnTCPFlags`. At first a host with `mtu` was degraded in most epochs, since a write's last buffer looks like one of short segments. Those packets are now [ambiguous](ambiguity-without-loss.md), which only widens the bounds. An operator who knows that all flows have full segments sets `min_mtu` to `mtu`.
