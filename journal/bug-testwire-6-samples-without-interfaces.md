# testwire-6: pmacct's sent packets counted as ingress

**Found by** the second tester of the inputs, with Debian's pmacctd 1.7.7 and its default settings.

**How it showed.** A host received 5,000 packets in an epoch and sent 15,000. Its ingress was a complete 19,920. With outbound capture and `sampled_direction: egress`, the sent packets were still ingress.

**Cause.** pmacct states the device itself as both input and output. The edge took that output for a local delivery, which shows ingress and precedes `sampled_direction`. A sample whose interfaces are both unknown was ingress likewise.

**Fix.** Equal interfaces show no direction, as on a one-armed router. `sampled_direction` decides, or the port's other samples; otherwise the sample is loss by `unknown_direction`.

**Tests.** `TestSampleWithoutInterfacesShowsNoDirection` and `test/finds/inputs/pmacct_direction.py`. The samples of `TestRisingDropsAreLoss` stated no interface, and now state their input; its check is the same.

**Cost.** An agent that samples only ingress and states no interface was right by chance, and now needs `sampled_direction: ingress`. Its samples cannot be told from those of pmacct's default.
