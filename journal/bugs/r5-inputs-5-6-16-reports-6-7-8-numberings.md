# inputs-5, 6, 16 and reports-6, 7, 8: numbers were read wrongly

Found by the testers of inputs and of outside reports.

## How it showed

Two lost IPFIX datagrams left an epoch complete (16). Reordering after a template (5) or across a boundary (6) dropped whole epochs. Healthy exporters with a template counter (reports-6), Open vSwitch's NetFlow 5 (7), and IPFIX that numbers messages or templates (8) were never complete.

## Cause

The tracker kept one numbering, and left it on the evidence of one pair. A summary did not wait for an open gap.

## Fix

[Every numbering is tracked at once](../netflow-numberings.md). A summary waits up to 1.2 s while a gap of its epoch is younger than that, in sFlow too.

## Tests and cost

The model tests have each dialect with reordering and loss. `TestLossThatResemblesAnotherNumberingIsAGap`, `TestSwappedDatagramsAfterATemplateAreNoLoss`, `TestNumberingSurvivesARestartOfTheEdge` and `TestEpochAwaitsTheDatagramThatRevealsTheLossOfItsLast` have the cases. A loss in the last second of an epoch delays its summary by up to 1.2 s. Each datagram updates up to nine candidates.
