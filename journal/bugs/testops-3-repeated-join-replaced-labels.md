# testops-3: a host that joined again lost the operator's labels, or kept another token's

**How it showed.** A host with `join.name` leaves at each shutdown. Its next join deleted every label from `fleet update --label`, also for the past, and the audit log did not say so. With a token without labels it instead kept those of the name's previous token, so complete answers counted it in the wrong group.

**Cause.** A join replaced the name's labels by the token's, unless the token had none.

**Fix.** The catalog stores the labels of the name's last token, and a join changes only those in which the new token differs. Merging would have kept the labels of an earlier token for good. A separate level of precedence would not let `fleet update` remove one.

**Tests.** `TestRepeatedJoinChangesOnlyLabelsOfTokens`.

**Cost.** A second record for each name that has joined with labels.
