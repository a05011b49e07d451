# testwire-4: a restart made a replaced sFlow edge refuse its switch

Found by the review of the edge, as a regression of the fix of [testcore-7](testcore-7-sflow-roster-file.md).

**How it showed.** A new machine took the shard's copy of the exporters, and restarted before the switch was pointed to it. The switch then sent from another source address, and the edge stayed missing with `dead_input`.

**Cause.** The file stored an awaited exporter like a learned one, with the old sender and time. After the restart, it matched by sender, and had ended the first minute of learning.

**Fix.** An awaited exporter is stored without `sender` and `learned_time`, and is loaded as awaited. My first version tested only the time, so a hand-written entry without one no longer enforced its sender (`TestEntryWithoutLearnedTimeEnforcesItsSender`). A new field was rejected, since the previous release would refuse the file.

**Tests.** `TestRestoredExporterMayChangeItsSenderAfterARestart` and [`awaited_exporter_after_restart.py`](../process-tests.md).

An exporter on the replaced machine itself that gets a new agent address is, to the edge, a stopped one beside a new one. The edge is missing until the operator retires the old one.
