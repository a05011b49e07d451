# Eviction deleted periods that it should have spared

**Found by** reading what `enforceBudget` requires of its limit, for a store that has just been upgraded. Each case needs a `history_bytes` below the stored size, or a full disk.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Hours were deleted without an archive, so their regions and fields were lost for good. | The archive starts with the first usage, so the plan that led to that usage saw no roll-up lacking. | The first enforcement evicts only minutes. | `TestEvictedHoursOfAnUpgradedStoreAreArchived` |
| Five-minute periods and days of 30 to 62 days ago were deleted, although the minutes took more than the excess. | While the archive is built, one limit stood at its oldest lacking hour. That spared all minutes and hours, and left only bills to evict. | Minutes have a limit that ignores the archive, and bills wait until it is built. | `TestEvictionKeepsItsOrderWhileTheArchiveIsBuilt` |
| A day that starts within an hour, as in `Asia/Kolkata`, lost the late summaries of its first minutes. | Only the own minutes were spared. The late ones were kept for a day behind the cutoff, which can pass a day that is not recorded yet. | Both are spared. | `TestEvictionSparesTheLateMinutesOfTheNextDay` |

**Cost.** A budget below the size of the bills is exceeded until the archive is built.

`status` also called a level `SHORTENED` for good after one eviction. The mark now ends once the evicted periods would have expired (`TestLevelIsNoLongerShortenedOnceItsEvictedPeriodsHaveExpired`).
