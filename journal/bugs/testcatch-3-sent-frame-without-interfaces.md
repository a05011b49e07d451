# testcatch-3: a sent frame whose sFlow sample states no interface counts as ingress

**Found by** the review of the last fixes, as a lead with synthetic datagrams. It is open.

**How it showed.** Samples of sent packets with an input and an output of 0 were complete ingress, and egress lacked them. The review read in hsflowd's source that it states this for a sent frame if neither MAC address is the interface's, as on a host that bridges its guests. hsflowd itself was not run.

**Cause.** The edge takes such a sample for ingress, because hsflowd states the same for a received frame that is not to its address: a multicast, or any frame on a mirror port.

**Why it stays.** The two samples can be identical, so no rule separates them.

| Option | Why not |
| --- | --- |
| Give the sample no direction | The first fix of testwire-6 did. Healthy hosts became partial (testlinks-1), and it was undone. |
| Do so only for a unicast destination | Not built. A mirror port's frames are unicast, and so are those that a switch floods to a healthy host. It would move the error to them. |

An exporter that samples in one direction and has `sampled_direction` is not affected, and neither is live capture.

**Test.** `TestKnownBugSentFrameWithoutInterfacesCountsAsIngress` is the expected failure.

## Fixed later, by a declaration

See [sFlow declarations](../sflow-declarations.md). `TestUnicastWithoutInterfacesHasNoDirection` replaces the expected failure.
