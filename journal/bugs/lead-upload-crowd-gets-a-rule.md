# A crowd of uploads got a rule that dropped them

**Found by** the review of the alert fixes, as a lead. Segments of 1,500 bytes with ACK, or PSH and ACK, on a web service without such lengths were a "TCP flood". Release 2b44958 does the same.

**Cause.** Real connections were recognized only by many lengths and many sets of flags. A bulk transfer has one length and two sets.

**Fix.** A term names no flood if half of it is full data segments, of which over 1% have PSH and over 1% do not.

**Test.** `TestCrowdOfUploadsIsOrdinary`.

**Cost.** A flood that imitates those segments is `ordinary`. Uploads with under 1% of PSH still pass for an ACK flood, and those from up to eight prefixes can be a flood from few sources.
