# A replaced XDP drop map was emptied by any restart of an edge without `pin_directory`

The pins that keep a replaced map alive (`inputs-13-replaced-drop-map.md`) exist only in `pin_directory`, which has no default outside the packaged service. Without it, the kernel empties such a map when the edge ends, by a crash or a clean stop. A program that still uses the map then drops packets unseen, and on a driver that does not count XDP's drops the answers are complete and too low. This was found by reading the fix.

| Option | Outcome |
| --- | --- |
| Pin beside `xdp_drop_map` | Rejected. The edge may have only that one pin, on a read-only mount, and a loader that replaces its map may delete the whole directory. |
| Mark the epochs after a start | Rejected. Only `CAP_SYS_ADMIN` can list a program's maps, so the mark could never end. |
| Require `pin_directory` with `xdp_drop_map` | Chosen. The error has the line to add, and the packaged service needs no step. |

Test: `TestDropMapRequiresPinDirectory`.

The case [`xdp_second_map.py`](../process-tests.md) lists two TAP devices, which have needed `--distinct-interfaces` since that flag exists, so its edge did not start. It now passes both flags.
