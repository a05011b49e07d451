# alerts-5, 15, 19, 20 and reports-5: commands that ExaBGP never read

- **Found by:** the testers of alerts and of reports.
- **How it showed:** after a restart, a route lacked the exception for an allowed source (5). The announcer and ExaBGP hung at a stop (15). Routes stayed for good after a crash (19), a hung disk (20) or a reload (reports-5).
- **Cause:** a command counted as applied once it was written. ExaBGP reads only 16 KiB from a process that has ended, and nothing from one that it is ending. The state file was synced before each withdrawal.
- **Fix:** one command is outstanding at a time, and a route changes only on its `done`. The command `version` first separates a predecessor's replies and cut line from ours. A stop waits 2 s for each reply. The state file is written in the background, and only announcements wait for it. A dry run under ExaBGP withdraws the stored routes.
- **Test:** `TestRouteChangesOnlyOnItsAcknowledgement`, `TestHungDiskDelaysOnlyAnnouncements`.
- **Cost:** ExaBGP's `ack` must be on, as it is by default.
- **Not fixed:** a suspended announcer withdraws nothing, since a Flowspec route has no lifetime. A reload that removes the process keeps its routes: `Processes._terminate` of ExaBGP 4.2.21 drops the pipe before it sends the signal, so no command can arrive. The announcer now exits with an error that says so. Its only other means would be to kill ExaBGP, which carries other routes too.
