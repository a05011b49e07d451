# map-from-spreadsheet: a customer map was misread, and its export garbled

- **How it showed:** with `Name` beside `Tenant` or `Customer ID`, subnets' names became customers. The cells `#N/A` and `1.23457E+11` each merged several accounts into one. Excel read an exported `Müller` as `MÃ¼ller`. `fleet import` dropped a misspelled column.
- **Cause:** an unknown column was ignored unless a list of English words and cell patterns judged it harmful. That list was extended four times ([testwire-7](testwire-7-map-prefix-columns.md)), and could never be complete.
- **Fix:** every unknown column is refused, unless `--ignore-columns` names it. The list is deleted. The flag also hides a known header, and `tenant` and `customer_id` precede `name`, so the error names `Name` and not the real customer column. The error says how each other column is read.
- **Names:** a spreadsheet's error values and shortened numbers are refused in maps and fleet files. The apostrophe that escapes a formula escapes them too, so a stored map with such a name can still be exported and set.
- **Export:** it has a byte order mark only if a name is not ASCII. A mark on every export would break the header for scripts that read it, and gains nothing for ASCII.
- **Not changed:** a trace still ignores unknown columns, since it changes no stored state. A name in `--ignore-columns` need not occur in the file, so one command serves both a source file and an export.
- **Upgrade:** a coordinator of 94e35a2e drops the new field of a forwarded upload, so other shards than the first refuse the flag until feature version 4.
- **Tests:** `TestUnknownColumnIsRefusedUnlessItIsIgnored`, `TestIgnoredColumnIsNotReadUnderAKnownName`, `TestValueThatASpreadsheetHasReplacedIsNoName`, `TestExportHasAByteOrderMarkUnlessItIsASCII`, `TestFleetFileRefusesUnknownColumnsAndReplacedNames`, `TestUploadNeedsItsUnknownColumnsIgnored`.
