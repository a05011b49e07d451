# History was coarsened after a long stop

**Found by** the tester of the changes to history.

**How it showed.** After a stop of two days, history was coarsened 16 times at 117 MB of a budget of 14.7 GB.

**Cause.** The projection took the epochs from the store's cutoff to the newest one as the length of the level of epochs. The cutoff lags by the whole stop, so 17,280 epochs were projected where 90 are retained.

**Fix.** That length is at most the configured retention.

**Test.** `TestLaggingCutoffProjectsOnlyTheRetainedEpochs`. The tester's run was not repeated.
