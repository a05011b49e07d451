# A new `billing_time_zone` reached less far back than the manual stated

The manual promised 30 days for a new zone whose midnights fall on UTC hours, and two days otherwise. A day is cut again only if its own start is still a boundary of retained periods, so the old zone matters too: after a change from Asia/Kolkata to Asia/Dhaka, a midnight 25 hours earlier could not be cut.

Forty combinations of four zones and three times of change were read at three ages, with 144 ranges each. No range was complete and wrong, and none counted too much. Those that could not be cut were partial. Only the manual changed.
