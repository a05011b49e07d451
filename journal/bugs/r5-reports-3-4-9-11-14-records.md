# reports-3, 4, 9, 11, 14: unusual records and captures

Found by the tester of outside reports.

| Bug | How it showed, and its cause | Fix |
| --- | --- | --- |
| 3 | SRv6 flows counted by their inner IPv4 addresses, which `readKeys` always preferred. | The family that comes first in the template wins, unless `ipVersion` states the other. |
| 4 | `analyze --netflow` omitted an exporter whose datagrams were all fragmented, since none was well formed. | A payload whose header agrees with the UDP length and is cut off makes the answer partial, and names its sender. |
| 9 | One ARP record degraded its epoch, because it has no addresses. | A record whose `ethernetType` carries no IP is complete. |
| 11 | A wrapped byte counter with 19 bytes for each packet was complete. | Below 20 bytes, a flow that is large enough to wrap counts with `wrapped_counter`, and its bounds allow for any length. |
| 14 | A short header section hid the record's own ports. | The record's fields supply them, if their destination agrees with the section. |

Marking every flow that could have wrapped was rejected: from 466,000 packets in a record on, healthy exporters would be partial. Most wraps therefore stay invisible, which the manual states.

The tests are `TestTunnelCountsByTheFamilyThatComesFirst`, `TestCutOffNetFlowDatagramMakesTheAnswerPartial` and `TestRecordsWithUnusualFields`. The fixes add two comparisons to each record.

Plausible wraps were [bounded later](r5-reports-11-plausible-wraps.md).
