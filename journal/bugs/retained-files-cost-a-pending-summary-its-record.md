# Retained files cost a pending summary its record

Found by the review of the spool, by reading, and reproduced on a tmpfs of 10 MB.

## How it showed

The disk had 30 retained summaries of 100 kB, and an outage added 90 pending ones, which fit without them. The summary that met the full disk stayed in memory for the rest of the outage, and a restart lost it. Every later epoch also tried a rewrite, which filled the disk and failed.

## Cause

Only a failed rewrite deleted the segments, and only a rewrite stores a summary whose append has failed. That needs space for a second copy of the backlog, which a backlog of over half the disk never has.

## Fix

An append that finds the disk full deletes the segments, and is repeated. An exceeded quota now counts as a full disk too, which no test covers.

## Remains

Only the spool's own writes delete segments. On a disk smaller than `spool_bytes`, the edge's other files can meet a full disk until the next append does. That is by reading.

## Test

`TestRetainedSummariesYieldAFullDiskToPendingOnes`
