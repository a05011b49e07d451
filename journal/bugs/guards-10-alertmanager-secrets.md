# guards-10 and K46: secrets of an Alertmanager URL were shown and logged

**Found by** the review of the guards, and known from the manual. A proxy's error page that repeated the URL across its 512th byte left most of a token in `delivery_error`. A token in the path was shown whole.

**Cause.** The page was cut before whole secrets were searched in it, and the path did not count as a secret.

**Fix.** The path is hidden like the query, and the error page of a URL with any hidden part is not quoted. Redacting before the cut was rejected: a page can repeat a secret in any encoding.

**Test.** `TestErrorPageShowsNoPartOfASecret`. **Cost.** A URL with a path prefix gives only the status of a failed delivery, and cannot be copied from `alerts list`.
