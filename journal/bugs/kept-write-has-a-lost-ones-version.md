# After an accepted loss, a kept write can have the version of a lost one

Status: open.

**Found by** the review of the manual, which admitted it. It has been shown only in the simulator.

**How it shows.** A primary is cut off with an unconfirmed write to a key. Its successor confirms another write to that key, at the same position. Every copy of that one is then destroyed, and `cascade recover --accept-loss` promotes the old primary with its whole log. A client that holds the lost write's version then passes an `IFVERSION` against the other value.

**Cause.** [New writes get a new generation](recover-reuses-positions.md), but those at the end of the promoted log keep their positions.

| Option | Why it was not taken |
|---|---|
| Drop the log's end | It usually holds confirmed writes whose commit this copy had not heard of, so each recovery would lose more. |
| Log those writes again in the new generation | A confirmed one would then have two positions, appear twice in feeds, and fail a condition on the version that its writer was given. |
| Give their rows the generation's origin as their version, with no new entry | Built, and it ended this bug. But on real processes the first run of `lone-recover` then broke `exact-reads` twice and `applied-once` once. A repeated write was told its position, and its key showed another version. That takes only a write under way, and no loss at all. |

The promoted copy has the same disk whether its last writes were confirmed or replaced, and all that knew is destroyed. So each rule is wrong in one of the two runs. The present one is wrong only if both writes had the same key and position.

A version is a position and nothing more, so the condition that the client sends is the same in both runs too. No rule that keeps the write is right in both. Only dropping it is, and that loses confirmed writes which the promoted copy holds. `TestAKeptWriteThatWasConfirmedKeepsItsVersion` plays the second run.

**Test.** `TestAKeptWriteNeverHasTheVersionOfALostOne` is expected to fail.
