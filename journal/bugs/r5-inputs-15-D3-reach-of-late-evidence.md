# inputs-15 and D3, the rest: evidence that marked nothing

Both were left open by the [first fix](r5-inputs-1-2-13-15-18-discontinuities.md).

## A crash just after a seal

The loss of 50 datagrams in the last second of an epoch stayed unmarked if the edge crashed before the next one. A stream with so short a silence stored no checkpoint, because the checkpoint lasted until the next seal, and every crash then amended a healthy epoch.

Every unconfirmed stream now stores one. `telemetry.Confirmations` asks for a second write as soon as those streams have sent their next datagram, or after 1.2 s. A crash amends a healthy epoch only between the seal and that write. Waiting for the datagram before the seal was rejected, since it delays every summary of a quiet layer by up to a second.

My first version started that write inside `Record`. The model tests, which run in virtual time, then found it still running at the next seal, so the listener starts it.

The test is `TestCrashAmendsOnlyAnEpochThatIsUnconfirmed`, in both protocols. Most edges now write their state file twice in an epoch, and a seal waits for one write.

## Evidence after an hour

A rate that was first announced after 370 epochs left the first ten complete. The hour was a limit on purpose: the same datagrams come from a router that has run unsampled for a year, and has just been given a sampler. Marking all of that time would make its bills partial.

The exporter's refresh interval tells the two apart, and shows at the second announcement. A change now amends an hour at once, is stored, and is extended to two refresh intervals when those are known. An interval of over a day is taken for the time between two changes of the configuration. The lost samples and the counters of sFlow reach a day.

A restart of the edge also forgot which records had taken `default_rate` or a borrowed rate, so a later announcement marked nothing before that restart. Those times are now stored.

The test is `TestChangeAmendsAsFarAsTheRefreshIntervalReaches`. An exporter that refreshes less than daily stays outside the fault model.
