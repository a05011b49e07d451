# queries-10, testclients-9: marks that a series or a CSV lacks

- **Found by:** the reviews of the queries and of the clients.
- **How it showed:** a misspelled customer read as 0 in every format of `series`, and in the CSV of `count`. The CSV of `top` and `changes` did not say that keys were omitted. An expired series printed only a CSV header.
- **Cause:** a point had no such field, and the CSV had no such columns.
- **Fix:** a point has `unknown_key`. The CSV forms gain `unknown_key`, `may_omit_keys`, `max_omitted_estimate`, `max_omitted_difference` and the uncovered time of `changes`, and have one row if they would otherwise hide such a mark.
- **Test:** `TestUnknownCustomerIsMarkedInEveryFormat`, `TestCSVStatesOmittedKeys`.
- **Cost:** further columns at the end.
