# testclients-9, operator-3 and 8, alerts-9 and 17, user-2: a rule skipped traffic silently

**Found by** the testers of clients, operations, alerts and plain use.

| Bug | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| testclients-9, operator-8 | No alert and no error for a flood on an edge that lacks a field, or whose release cannot count the rule | `mayLackFlood` knew two reasons of a pull | `unreadReasons` has every final one, and the error names the edge | `TestRuleHasAnErrorIfAPullCannotReadAReportingEdge` |
| user-2 | A dry run omitted a flood after its edge's restart | It used a partial pull | It reads the rows if they cover more, and otherwise has an error | `TestDryRunReadsTheRowsOfARestartedEdge` |
| alerts-9 | A late flood fired nothing after an unrelated change of a label | Every epoch before the change was skipped | It fires unless its own edges were relabeled, which gives an error | `TestLateFloodFiresUnlessTheLabelsOfItsOwnEdgesHaveChanged` |
| alerts-17 | Rounded counts of four times the threshold fired nothing | No check compared bounds with thresholds | An estimate over twice the threshold that does not fire is an error | `TestRuleHasAnErrorIfItsBoundsCannotResolveItsThreshold` |
| operator-3 | A rule on `ttl` during an upgrade stopped the alerts of 0.4 | The check listed new keys, and no fields | A field after `src_country`, or a layer, needs feature version 4 | `TestRuleThatReleaseFourCannotDecodeNeedsItsFeatureVersion` |

`mayLackFlood` also compared with `above` instead of the lowest threshold, and took a table's largest key as the limit of a prefix. Both are corrected.

For alerts-9, my first fix gave an error for every such flood. The catalog dates a change only by the label's name, but each target has the version of its last change. The leader now remembers the catalog's version in each epoch, and so knows which targets have changed. A new leader lacks that, and gives the error.

**What I left.** For operator-8, the suggestion was to send an edge only the queries that it decodes. Edges of 0.4 and 0.5 announce the same capability, so that would take the windows on `ttl` from every edge of 0.5. An edge of 0.4 therefore still drops its queries, and the rules have an error. For alerts-17, an error on every wide upper bound would be permanent for an idle key with a low threshold.

My first fix gave a lasting error to a rule with over four such edges, however idle, since only four are queried singly. Their sum is now the scope's total less the pull's (`TestEdgesThatLackAFieldAreAnErrorOnlyIfTheirTotalCouldFireTheRule`).

**Cost.** A rule has a lasting error while the edges that lack one of its fields together exceed its threshold.
