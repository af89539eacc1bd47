# A rebuild's layout took the place of the roster that it needed

Status: fixed.

**Found by** reading [the fix that brought rosters](k6-unseen-holder.md), and then shown on real processes.

**How it showed.** A primary went on with a new node, of which the other two members had only a roster. The store and the primary's disk were lost, and `cascade recover` waited for the new node.
Once another node had been added, it no longer named the one that held the writes, and counted the added one as a lost disk.

**Cause.** The roster with the highest layout version wins. A rebuild raises the version of whatever layout it has found, however old. Members that were still trying to take over put that layout's holders into their intents.

**Fix.** An intent for a config below the floor has no roster. No swap can follow it, so it has no witnesses to announce.

Ranking rosters by the version that the rebuild began from would have failed for shards that are already rebuilt. Their next rosters would all have had one rank.

**Cost.** None.

**Test.** `TestS10ARosterOutlastsTheLayoutsOfARebuild`.
