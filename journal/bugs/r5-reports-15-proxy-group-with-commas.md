# reports-15: a proxy group with commas never matches

- **Found by:** the tester of reports.
- **How it showed:** an LDAP name in `read_groups` was accepted, and its members got status 403.
- **Cause:** the proxy's header is split at commas.
- **Fix:** the coordinator refuses such a name at its start.
- **Test:** `TestProxyGroupThatCannotMatchIsRefused`.
