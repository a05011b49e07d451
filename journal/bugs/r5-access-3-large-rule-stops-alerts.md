# access-3: one accepted rule stopped all rules

**Found by** the tester of access. With 8,000 values in `match_labels`, or seven rules with the longest labels, the state grew to 118 MB. Its command was refused for ever, and no rule evaluated another epoch.

**Cause.** Each alert repeats its rule's texts, and every limit counted alerts instead of bytes.

**Fix.** An alert has a weight: 1, plus 1 for each KiB of those texts in JSON. The slots of a rule, the retained resolutions and a batch for the history of firings all count weights. `match_labels` is limited to 4,096 bytes.

| Option | Result |
| --- | --- |
| Refuse long labels | It would break documented rules, and leave the stored ones stuck. |
| Store a rule's labels once | It needs a new format, and the API's reply and the history's batch would stay as large. |
| Weights | Chosen. They need no format, and apply to rules that are already stored. |

**Tests.** `TestStateOfTheLargestRulesFitsOneCommand`, `TestLongLabelFilterIsRefused`.

**Cost.** A rule with over 1 KiB of texts can hold fewer alerts, and has the usual error beyond them.

**The same mistake.** `missing_rates` has an entry for each missing edge that carried a key. By arithmetic, 6,400 alerts with 256 such edges each would add about 50 MB. The alerts now share 400,000 entries, and one that needs more keeps firing, with an error (`TestRatesOfManyMissingEdgesAndAlertsAreNotStored`).
