# A long query ran on for a client that had left, and on several copies

Status: fixed.

**Found by** the fix for [a slow scan](read-only-scan-stops-large-reads.md), of which it was what was left.

**How it showed.** Eight Redis clients each sent a gateway one `SINTERCARD` of two sets of 200,000, which takes 0.15 s, and hung up after 0.2 s. Three nodes each worked on all eight, for 3.7 s in all.

**Cause.** Only the end of a whole connection stopped a node's work, and a Redis port never looked. A router could not tell a long query from a silent node, and so hedged it.

**Fix.** A node reports a query's progress, and can be told to drop it. [The design](../request-budgets.md#long-queries) has the rule. The same clients now cost one node 0.3 s.

**Cost.** A query of over 4,096 visits takes one more packet, and another for each 65,536. A node that stops in the middle of one is left after 250 ms, and not 15. Both ends need this release.
A script that closes its sending half over 0.1 s after its last command gets `UNAVAILABLE` for a long query that is still running, as it does for a write.

**What no fix can reach.** A client that hangs up within 0.1 s of its last command may only have closed its sending half, and is promised its answers. Only a reply shows the difference, so the queries up to that reply are worked on, for at most their timeout.

**Tests.** `TestASlowQueryIsNotRepeatedOnEveryCopy`, `TestAQueryIsWithdrawnFromItsNodeHoweverItsCallerLeaves`, `TestALongQueryTellsOfItsWorkAndCanBeWithdrawn`, `TestAQueryLearnsThatItsClientHasLeft` and `TestAGatewayPassesOnAQuerysProgressAndItsWithdrawal`.
