# testops-1, testops-4, testunits-1, testunits-2: the packaged unit did not run the edge on a full or read-only disk

**Found by** the review of the operator's tools, with the package and systemd 252 in an emulated guest.

**Symptoms.** An autoscaled host that booted with a full or read-only disk was in no answer: `Complete, 1 of 1`, with none of its 96 packets an epoch. After the repair the edge declared that there had been no earlier traffic, so those epochs stayed complete.

**Cause.** fleet-20's fix is inside the edge, and its tests ran the binary without its unit. Under the unit, systemd failed before it executed the edge, at three places:

- `StateDirectory=` could not create the data directory.
- The `chown` of the token failed on a read-only disk.
- `PrivateDevices=` builds its `/dev` in a temporary directory under `/tmp`. This one also stopped a restart of any edge or coordinator on a full root disk.

**Fix.** A command whose failure is ignored creates the directory. If the token's owner cannot be changed, the unit binds a copy under `/run` over its path. All units have `DevicePolicy=closed` instead of `PrivateDevices=`.

The guest then showed a second bug. The record of a host without a credential ended with its join's first epoch, but a declared start can take 5 s and so end in the next. That epoch was complete with 77 of 94 packets. The record now ends one epoch later.

A third showed on an overloaded machine, where the first attempt's call did not arrive. With no place to store its time, the host was dated from the second attempt, and one epoch was complete and short. The unit now passes `--runtime-directory`, which holds a copy of that time. Deleting an absent file fails with EROFS on a read-only disk, so the edge now looks first.

The review of this fix found a fourth place (testunits-2): a data volume that fails to mount. The unit is now only ordered after the mount. An edge then writes below the mount point, so a joining host gets a new edge.

**Wrong guesses.** I first left out the review's suggestion of a record under `/run`, as covered by the announcement. The review and I both saw only the first two causes; the third appeared as `226/NAMESPACE` once they were gone. `BindReadOnlyPaths=-` makes its target read-only even if the source is absent, also for `+` commands, so the `chown` failed on a healthy disk. `BindPaths=-` does not. The unit's `UMask=` made a missing parent directory unreadable for the edge; the package creates that parent, so only [`systemd_shutdown.py`](../process-tests.md) and that review (testunits-1) showed it.

**Tests.** `TestUnwritableDiskDoesNotPreventTheStartOfAnEdge` only reads the unit. `TestHostWithoutCredentialIsMissingUntilItsJoinEpochHasEnded` has the second bug, and `TestRuntimeDirectoryDatesAJoinAfterAnUnwritableDataDirectory` the third. [`unit_hides_failed_start.py`](../process-tests.md) runs the guest; it needs QEMU and `build_guest.sh`, so it is not in `cases.txt`. Nor is [`unit_blocks_restart_on_bad_disk.py`](../process-tests.md) (testops-4). [`unit_creates_private_parent.py`](../process-tests.md) and [`unit_needs_data_volume.py`](../process-tests.md) use a container.

**Cost.** One flag. One more partial epoch after such a join. The services see the host's `/dev`, although they can open only its pseudo-devices. An edge with a credential whose directory could not be created now runs, but keeps its spool in memory until a restart.
