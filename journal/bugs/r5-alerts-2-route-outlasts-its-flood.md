# alerts-2: a route outlasts its flood, and the next vector gets none

- **Found by:** the tester of alerts and mitigation.
- **How it showed:** real traffic kept a customer's alert firing, and the route of its ended SYN flood was renewed without limit. A later reflection got no route.
- **Cause:** the first signature was final, and the announcer checked the age of the alert's rate, not that of its evidence.
- **Fix:** a firing of a rule with `announce` is drawn every second epoch. Each term has `flooded_until`, and the announcer renews only those of the last minute.
- **Test:** `TestRouteIsProvedOnlyWhileItsOwnFloodLasts`, and the case "ended flood" of `TestOnlyAProvedCurrentFloodOnOwnPrefixesIsAnnounced`.
- **Cost:** one draw and one stored record every 20 s for such firings. An announcer adds no route from a coordinator of an earlier release.
