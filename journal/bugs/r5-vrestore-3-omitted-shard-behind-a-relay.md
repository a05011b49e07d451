# vrestore-3: edges behind a relay did not report an omitted shard

**Found by** the tester of the changes to joins and restores, on real processes.

**Symptom.** `fleet confirm` accepted a recovery with too low a `--shards` (D5) if the surviving edge used a relay. With a direct edge it failed, as it should.

**Cause.** The edge stated its number of shards in the metadata of a call, and a relay's channel has none.

**Fix.** `ChannelOpen` has the number too. The coordinator takes it once the edge has proved its token. A relay of an earlier release drops it.

**Test.** The scenario `confirmation-notices-an-omitted-shard-through-a-relay`.

**Cost.** Two bytes for each channel.
