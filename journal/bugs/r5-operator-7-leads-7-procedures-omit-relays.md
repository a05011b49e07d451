# operator-7 and leads-7: procedures that omit relays

- **Found by:** the testers of the operator's tools and of leads.
- **How it showed:** after "Replace the authority", every relay stayed disconnected. After a restore, a removed relay was in service again, and no step led the operator to it.
- **Cause:** both procedures predate relays.
- **Fix:** the first names the relays' files, and the second `fleet relay list`. A restore still revives the relay until its removal is repeated, as it does an edge or a token.
- **Test:** `TestProceduresNameEachFileToEdit`.
