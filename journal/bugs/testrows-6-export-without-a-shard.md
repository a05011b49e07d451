# testrows-6: an export that lacked a shard named no cause

**How it showed.** With one shard down, `export samples` failed with "the export was interrupted: unexpected EOF", after it had sent the other shards' rows. It left no file, as documented.

**Fix.** The count that precedes the export already knows the unreachable shard, so the export is refused before its reply starts, and the error names an edge of that shard. An export with labels, interfaces or several regions keeps the old error, since that count has the whole fleet.

**Test.** `TestExportNamesAnUnreachableShard`.
