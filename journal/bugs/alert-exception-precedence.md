# A wide exception muted a key with its own threshold

**Symptom.** With `by: region`, `except: [lab+*]` and `thresholds: {lab+22: 100}`, a flood on port 22 in `lab` fired nothing, and the rule had no error. The manual stated that the most specific entry applies.

**Cause.** `appliesTo` applied the precedence only among thresholds, and let an exception of any precedence win.

**Fix.** A threshold that names both the group and the key overrides the wider exceptions. It could otherwise never apply.

The manual's order was tried first for all entries. The threshold `bolt` then overrode the exception `ams+*`, which an existing test forbids, with reason: whoever excepts a region expects no alert from it. The manual now states that.

**Test.** `TestThresholdOfOneKeyPrecedesAWiderException`.
