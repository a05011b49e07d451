# A day in the spool of a busy edge

The default spool of 256 MiB holds a day of summaries of 31 kB. The busiest edge of `steady` seals 101 kB among 4,000 edges and 328 kB among 150, so its spool held 7.4 and 2.3 hours, and then dropped the oldest epochs. The manual promised a day.
