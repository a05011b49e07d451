# core-8 (D25): a second boot during an outage lost the first boot's epochs

The tester of the core found it: with a right clock throughout, those epochs stayed `no_summary`. `decideSummary` dropped every summary of a boot whose clock no coordinator had confirmed.

That clock can be off by any time, so sending them all could displace another summary. They are now sent as `clock_unverified`, which degrades the edge, if their epoch lies in a span that only this host can have reported: after an epoch that its spool has decided, and before the present run by the coordinators' clocks. The spool has refused any epoch in that span that the host had sealed already. A replacement machine has an empty spool, and so still sends none of its predecessor's epochs.

`TestSecondOfflineBootSendsTheEpochsOfTheFirstAsUnverified` has a right, a slow and a fast clock. A clock that is off by less than the outage's length puts counts into the wrong epochs of that outage, marked as partial.
