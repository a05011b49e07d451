# testclients-8, testclients-10: data taken for a header, and a header for data

**Found by** the review of the clients, with [`map_without_line_breaks.py`](../process-tests.md) and [`fleet_file_repeated_header.py`](../process-tests.md).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A map sent with `curl --data`, which removes line breaks, cleared the customer map. | The whole file was a header with unknown columns. | A header is refused if a cell is, or ends in, a prefix. | `TestMapWithoutLineBreaksIsNotAnEmptyOne` |
| Two concatenated fleet files enrolled an edge `edge` in the region `region`. | A repeated header was a row. | Every CSV reader skips a row that equals the header. | `TestConcatenatedFleetFilesEnrollNoHeader` |
| The column `direction`, as `edge.yaml` spells it, was ignored. | No alias. | `direction` and `peak_pps` are aliases. | The same |

Refusing every header-only map that has an unknown column was the other option. It would refuse an inventory's empty export, which is the documented way to clear the map.

The review of this change and of testclients-1 found further forms (testedge-7, [`csv_headers_still_ignored.py`](../process-tests.md)): `VipPort`, lists such as `tcp/80,tcp/443`, a wildcard mask, a digit in the last header, and a second header with other columns. Each is now refused, and is in the same tests.
