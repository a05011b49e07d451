# testcore-13: with the count sketch, `changes` omits the largest change

- **Found by:** the review of the core.
- **How it showed:** a prefix that was spread over 8 edges gained the most, and was neither listed nor covered by a note.
- **Cause:** the last row was taken to bound every key without a row. A count sketch ranks only its edges' heavy keys.
- **Fix:** in such a ranking, a key without a row can have all the traffic beyond the rows' lower bounds.
- **Test:** `TestKeyThatIsNoCandidateCanHaveAllUnlistedTraffic`.
- **Cost:** with the count sketch, `changes` nearly always has `max_omitted_difference`.
