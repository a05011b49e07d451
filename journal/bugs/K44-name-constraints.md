# K44: a browser had to trust the cluster's authority for every site

**Found by** the work on the web page, as a documented limit. The review of the known bugs showed it with [`k44_authority_without_constraints.py`](../process-tests.md).

**Cause.** The one root certificate had no name constraints.

**Fix.** `init` also writes `browser-authority.crt`: the same subject and key, with critical constraints to the coordinators' hosts, for servers only. No other certificate changes, so an existing cluster gets it from any `init --reissue`. Constraining the one authority would have broken a replacement at a new address, since every edge holds a copy of it.

**Test.** `TestBrowserAuthorityVerifiesOnlyTheCoordinators`. The script now verifies against the new file, and first requires that a coordinator's certificate passes. Go and OpenSSL were run, and no browser.

**Cost.** The file must be imported again after a host is added. A DNS constraint also permits subdomains of a host.
