# K30: a query of one host was refused in the instant of its join

**Found by** the model test, with seed 5593.

**Symptom.** A healthy cluster answered "there is no edge" for a host that the model took to be enrolled.

**Cause.** The model was wrong. The host was refused, and so listed under another name, when the reads began. Its join completed before the check, which read its ID only then.

**Fix.** The model decides whether a host is still refused when the reads begin. At 2b44958 the seed failed without that change, and passed with it alone.

**Cost.** For reads during which such a host joins, its name alone need not select it.
