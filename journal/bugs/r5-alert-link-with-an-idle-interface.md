# An alert's link was refused if its rule listed an idle interface

- **Known** from the review of the check of unknown names.
- **How it showed:** a rule on `eth0,standby` fired, and its link to the key gave the error that no edge had counted traffic on `standby`.
- **Cause:** rules accept such a name, queries refuse it, and the link repeated the rule's filter.
- **Fix:** the answer to a rule states its filter without those names, and the alert takes that.
- **Test:** `TestFiltersOfAnAlertCanBeQueriedAlthoughItsRuleListsAnIdleInterface`.
- **Cost:** none.
