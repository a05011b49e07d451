# A misspelled threshold of a rule with `by` gave no error

**Symptom.** With `by: region`, the thresholds `amce` and `frx+acme` never applied, and the rule had no error. A flood of `acme` under the rule's `above` notified nobody.

**Cause.** The error came from the answer to a count by name. A key for every group is only ranked, and an unknown region counts as idle.

**Fix.** Each step checks those entries against the catalog and the customer map. A label's values are not checked, since one may be unused for a time.

**Test.** `TestUnknownNameInThresholdsByRegionIsAnError`.
