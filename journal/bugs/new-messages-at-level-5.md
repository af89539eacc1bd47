# A rolling upgrade from f1b2a065 stopped writes

Status: fixed.

**Found by** the test of upgrades, once it started from that release, and by two testers, who showed each of the three causes by itself.

**How it showed.** Forwarded writes failed for up to 26 s, in 4 runs of 4, while a forwarder and a primary ran different releases.

**Cause.** The limit on intake was written while level 5 was unreleased. It added a number to the message that grants credits, so each release took the other's for a malformed frame. Reports of late followers, and reads of over 1,000 keys in a numbered database, were also sent at level 5.

**Fix.** All three need level 6. Credits with a rate are a message of their own.

**Test.** `TestUpgradeFromTheLastReleaseFailsNoRequest`, `TestCreditsWithoutARateKeepTheFormOfLevel5` and `TestBelowLevel6NoRequestHasMoreKeysThanAnOlderNodeReads`.

**Cost.** While the level is held at 5, intake has no limit, and commands with over 1,000 keys run in parts, as in f1b2a065.
