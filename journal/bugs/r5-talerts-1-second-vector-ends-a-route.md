# talerts-1: a second vector ended the route of the first

- **Found by:** the tester of the changes to alerts and mitigation, with ExaBGP and BIRD.
- **How it showed:** an NTP reflection had a route, and continued. SYNs with options joined it, or a memcached reflection while an idle edge was down. The route was no longer renewed, and was withdrawn after its hold.
- **Cause:** `Renew` gave up the rule as soon as the search found a wider one. If that one then failed its verification, the firing kept its old evidence without a new `flooded_until`.
- **Fix:** the renewal is kept until the wider rule has passed.
- **Test:** the last two phases of `TestRouteIsProvedOnlyWhileItsOwnFloodLasts`.
- **Cost:** none.
