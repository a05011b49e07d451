# K42: leaving had never run through a shutdown

Known from the notes on [autoscaling](../autoscaling.md), whose stop commands were tested only against a stub of `systemctl`. The lost leaves of the same entry are in [unknown hosts](../unknown-hosts.md).

**Test.** [`systemd_shutdown.py`](../process-tests.md) runs systemd 252 as process 1 of a container, with the packaged units, a join token and live capture. A service that the edge is ordered before sends 600 packets during the 12 s of its stop.

| Case | Seen |
| --- | --- |
| Power-off | Two complete epochs had 432 and 168 packets. The edge had left, and the shutdown took 19 s. |
| Reboot | The same. The next boot joined under a new name. |
| A restart of the service, then power-off | The edge kept its name and lost no epoch. All 600 packets were counted, and it left. |
| A stop of the service | The edge stayed enrolled. |
| A stop, then power-off | The leave unit waited for the sending service, and left. The epochs until then were partial, with `no_summary`. |

No fault showed, so nothing was changed. My first two versions of the script failed by their own mistakes: one took the refusal of an epoch without any edge for a bug, and one asked for a pulled field of an edge that had left.

**Not tested.** The container's network stays up, so the order against a real network service is only read from `After=network-online.target`. No whole machine was shut down.
