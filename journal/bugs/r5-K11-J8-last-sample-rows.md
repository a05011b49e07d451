# K11, J8: the last sample rows of a host that is gone

Both stay open, and both losses are marked. No code was tried, for these reasons.

**K11.** Rows that an edge has not sent exist only on that edge. They are drawn two epochs after their summary, by a plan that the summary's acknowledgement carries, so some are always unsent. Sending each epoch's at once would cut the 80 s to about 30, at six times the calls and without the compression of a minute.

**J8.** The host has left, and the restored shard has lost every disk, so no copy remains. The same holds for that host's summaries. Only a second shard could keep one, and the previous shard is unreachable in this case.
