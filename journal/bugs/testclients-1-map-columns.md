# testclients-1: a customer map lost its port or mask column without an error

**Found by** the review of the clients, with [`map_ignores_restricting_column.py`](../process-tests.md).

**Symptom.** With the header `dport` or `Dest Port`, a customer got every port of its prefix. With `Network Mask` or `Bits`, each network was a /32. Counts were complete and wrong. So it was with the second of two accepted headers, such as `Port` and `Port Range`.

**Cause.** Unknown columns were ignored unless their whole header was on a short list.

**Fix.** A column that is not read refuses a row if its header has a word such as port, mask or prefix, and its cell would change the row. More aliases would have been guesses, and would never be complete. The header alone, as suggested, would refuse inventories that work today, with `Switch Port`, `Size` or `Parent Prefix`. So the cell must look like a port, be the length of a bare address, or be a prefix that does not overlap the row's.

**Tests.** `TestColumnsThatChangeTheMeaningApplyOrAreRefused` and `TestSecondColumnOfOneMeaningIsRefusedIfItDiffers`.

**Cost.** A file with a number under `Port Speed` is now refused, with a message that says to rename the column. A header in another language is still ignored.
