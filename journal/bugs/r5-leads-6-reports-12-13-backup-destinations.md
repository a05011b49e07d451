# leads-6, reports-12 and 13: backup destinations

- **Found by:** the testers of leads and of reports.
- **How it showed:** a hung backup directory kept a coordinator from stopping. A bucket with Object Lock refused every object. A secret key was cut at `#`.
- **Cause:** the directory's calls ignored their context. Uploads had no checksum header. The client library's parser strips inline comments.
- **Fix:** each call to the directory ends with its context or a timeout. No further call starts while one hangs, since a late deletion could remove a block that a later backup needs. Uploads send `Content-MD5`. The credentials file is parsed without inline comments.
- **Test:** `TestCallToAHungDirectoryEndsWithItsContext`, `TestObjectHasAChecksumAndItsKeyIsReadWhole`.
- **Cost:** an MD5 of each uploaded block, not measured.
