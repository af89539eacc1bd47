# `cascade verify --wan` failed a healthy cluster

Status: fixed. The fault was in `cascade verify`, and not in the cluster.

**Found** in an attempt to repeat [one client's long write gap](../load-questions-repeated.md).

**How it showed.** With `deploy/regions.json`, `write-gaps` reported a client that had no write for the whole run, with no fault.

**Cause.** One of the clients that only write has a timeout of 200 ms, and the seed may put it 215 ms from the primary. No node starts a write after its call has ended. Such timeouts were raised to fit the round trips only with `--addr`.

**Fix.** They are raised with `--wan` too. That costs nothing, and the usual scenarios keep their timeouts.

**Test.** `TestAHealthyClusterWithFarRegionsPasses`.
