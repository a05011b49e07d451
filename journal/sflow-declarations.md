# sFlow: declare what a datagram cannot show

Four open bugs gave complete, wrong answers. In each, a healthy and a faulty set-up send the same bytes, so earlier attempts at a better guess only moved the error. Each now needs a declaration, and is marked without one.

## Who counts

Without a list, a stray sender of the first minute counted for good. With one, a new switch was only logged.

| Option | Result |
| --- | --- |
| Require single addresses | Each new switch needs an edit and a restart, and the restart makes every switch partial. |
| Prefixes, `ignore`, and a reload (chosen) | A growing set needs no step. The rule of the edge's first minute is deleted. |
| Reload by polling the file | Not built. A half-written file is valid YAML with fewer exporters, and would make the edge forget a dead one. |

The longest prefix of both lists decides, so `ignore` also retires a switch inside a prefix, and `ignore: [0.0.0.0/0]` is the former behavior of a list. A source address in `ignore` applies only to datagrams that do not count anyway. Otherwise that entry would also drop a relay's listed agents.

A reload keeps the state of each exporter whose settings are equal. A changed one is rebuilt from its stored entry, as at a start. Patching a live device would have to revise its ports, counters, rates and evidence of direction, each a place for a new bug; the rebuild costs it a partial epoch.

An unlisted sender of counter samples alone also degrades its epoch: it may be a switch whose samples are rare.

## Buffers

A buffer of four segments has the sample of a jumbo frame: 10,000 packets, complete, for 40,000. Without `mtu` or `wire_frames`, its further segments are now loss. A frame whose IP packet fits 1,500 bytes is exempt at any length, or stacked tags and MPLS labels would degrade healthy switches. Refusing an exporter with neither key was rejected, since one that never sends a long frame is unambiguous. `analyze --sflow` had the same fault, and takes the same flags.

## Two processes with one identity

The failed attempt to separate the streams is in [the bug's entry](bugs/testwire-10-streams-with-equal-numbers.md). The edge now only detects the pair. A stream that is n numbers behind reuses every nth, so three rising reused numbers prove it; the test covers lags of 0, 1, 7 and 40. An agent that restarts every 5 s reuses the same low number, and is not marked.

The evidence ends when one process stops, which is when it matters, so it is stored with the exporter, also in the shard's copy. A mark alone would leave an upper bound of 0 for the stopped direction. The stored value is therefore the pair's peak load, rounded up to a power of two so that the file is rarely rewritten. It covers both directions, because the two directions of an edge share that file. A reload does not clear it: one for another reason would hide the fault.

## Samples without interfaces

hsflowd states none for a mirror port's frames and for those that a host sends for its guests. The first three unicast ones of an epoch still count as ingress, for the frames that a switch floods to a healthy host. That allowance is for the edge, not for each exporter, where 100 hosts could hide 300 samples. My first version left those three out of the egress bound: 103,053 for a possible 104,000.

## A wrong guess

I expected `encoding.TextUnmarshaler` to give `exporters: [A, B]` beside the mapping form. The YAML decoder then refuses every mapping. The callback form of `UnmarshalYAML` accepts both, and keeps the check for unknown keys.
