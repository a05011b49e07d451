# inputs-14 and K21: a packet with an undecided customer was in no upper bound

The review of the inputs found inputs-14. K21 was in the manual.

## How it showed

A map gave a prefix to Bolt, and its UDP port 443 to Echo. An embedded edge that left `Protocol` unset served port 7007, and the complete answer had 0 of 1,000 packets for Bolt. Later fragments to a prefix whose ports decide the customer were likewise `none`, with no mark.

## Cause

The lookup gave up if the prefix had any row with a protocol, whatever its ports. And a packet that it gave up on looked like one that belongs to no customer.

## Fix

An unset protocol leaves the customer undecided only if a row with a protocol would win for that port. An undecided sample still counts as `none`, and is now also a lost sample, as one with an unknown customer name is.

## Test and cost

`TestPacketWithUndecidedCustomerWidensTheBounds`, and the property test of the lookup. At first an edge was degraded in an epoch in which it sampled such a packet. The sample is now [ambiguous](ambiguity-without-loss.md), which widens the bounds of every dimension, because a summary has one loss for all of its tables. That happens only for addresses whose ports or protocols decide the customer. A loss of the customer tables alone would need a new summary format.
