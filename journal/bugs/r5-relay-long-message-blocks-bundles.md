# One long message kept a relay's bundles off a full uplink

CI found it: `TestEdgesStayOnARelayWhoseUplinkIsFull` failed there, and in 13 of 200 runs afterwards. It had passed each time before it was committed, and nobody had repeated it. The edges' random phases of sending decide the outcome.

**How it showed.** One edge's minute of sample rows, 39 kB, took 10 s on the test's link of 4,000 bytes a second. If it started just before a boundary, the bundle arrived when its epoch was no longer live. The edges then sent their summaries behind all other rows, had no reply for 15 s, and left the relay for good.

**Cause.** A relay's batches had a limit, but a frame was never split. [The earlier fix](r5-testcore-1-4-full-uplink.md) had recorded that as a limit for calls of over 15 s. That guess was wrong: any frame that takes most of an epoch does it.

**Fix.** The relay sends a message that exceeds the batch's limit in parts, and the coordinator joins them. Only the first message of the bulk queue is ever incomplete, so a stream needs one buffer, of at most `MaxFrameBytes`. A coordinator states `accepts_message_parts` in its assignment, and a relay sends whole messages to one that does not.

**Tests.** The test is unchanged, and passed 1,100 of 1,100 runs. `TestLongMessagesLeaveInPartsThatJoinAgain` checks the parts with a seed.

**Cost.** The coordinator copies a split message once. Without congestion, that concerns only messages of over 256 KiB, and was not timed.
