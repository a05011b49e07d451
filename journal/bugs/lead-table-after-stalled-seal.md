# A table was sent as complete after its epoch's sealing had stalled

**Found by** the review of the alerts as a lead, and shown by a unit test.

**Cause.** An edge has two tables for each rule. Sealing an epoch two epochs late replaced the open epoch's table, which the next sample then began again as complete.

**Fix.** A table remembers the newest epoch that it has held. One that is begun again is withheld, so its epoch is pulled.

**Test.** `TestTableThatAStalledSealHasReplacedIsWithheld`. **Cost.** After a clock steps back by up to an hour, the repeated epochs are pulled.
