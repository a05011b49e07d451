# guards-8 and alerts-8: in-epoch alerts starved the evaluation of epochs, and `alerts set`

**Found by** the reviews of the guards and of the alerts. With thousands of keys rising, no epoch was evaluated for minutes, no rule had an error, and `alerts set` failed with a conflict.

**Cause.** Three writers compare and swap one value. `FireRises` rewrote it without a pause, so the slower two lost all their attempts. Looking up and moving an alert was linear, which made a step quadratic. A step that failed stored no error.

**Fix.** The leader's writers share a mutex. A step's first attempt runs without it, so that a slow query delays no in-epoch alert, and its second has the cached answers. `alerts set` is applied on the leader. Alerts are indexed during a change, and `FireRises` pauses for as long as it took. Storing the rules apart was rejected, since it needs a feature version and leaves the other race.

Apart from the cause, a read gives an error to every rule whose last epoch is over 40 s old.

**Tests.** `TestContinuousRisesStarveNeitherAStepNorAChangeOfTheRules`, `TestRuleThatIsNotEvaluatedHasAnError`.

**Cost.** Among thousands of alerts, a new one waits up to a second longer. While the leader is of the previous release, `alerts set` competes as before.
