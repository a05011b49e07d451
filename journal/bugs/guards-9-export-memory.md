# guards-9: an export takes 2 KB of memory for each customer

- **Found by:** the review of the guards.
- **How it showed:** with 2,000,000 customers, one export raised a coordinator's memory by 4 GB, and replied after its timeout. Clients that did not read held one body each.
- **Cause:** the handler built the table form, the CSV records, their text and the body, whatever the format. Its queue limited only the computation.
- **Fix:** an answer's document builds only the requested format, and writes CSV and JSON row by row. The reply is written within the queue, and the running exports have at most 2,000,000 customers in all.
- **Test:** `TestLongAnswerIsPrintedInConstantMemory`.
- **Cost:** an export has no `Content-Length`. Four clients that do not read delay other exports for 30 s.
- **Tried and rejected:** counting the customers in batches. A late summary between two batches would give one export two coverages.
