# inputs-18: an idle port's rate was forgotten

Found by the review of the inputs, with constructed datagrams.

## How it showed

A port that samples 1 in 65,536 was idle for 70 s. A burst of 30,000 packets without a sample then had an upper bound of 3,896.

## Cause

A source was left out of the epoch's largest rate after a minute without traffic, although traffic can return at any time.

## Fix

A source's rate lasts until its next sample. Only a port whose counter samples have stopped for `silence_timeout` is left out, as removed. A port that has been sampled only in the other direction so far contributes that rate. The suggestion to leave out a port whose counters have covered the epoch does not help, as they arrive after the epoch is sealed.

## Test and cost

`TestHighRateLastsAsLongAsItsSource` replaces a test that required the expiry. An idle port with a high rate now widens its edge's bounds as a busy one does. A port without any sample since the edge started has an unknown rate, which no bound can include.
