# One refusal by a new primary sent a client back to a forwarder that was cut off

Status: fixed.

**Found by** the scenario `failover-rollback`, in a run of CI.

**How it showed.** The primary and every follower were cut off from the two secondaries, which took over and confirmed writes after 6 s. One Go client of several had no write confirmed within 10 s.

**Cause.** The client had found the new primary, and a search began while it still took that node for a forwarder. The node then refused a write, because the shard waited for a third disk or the deadline had just passed. A client leaves a useless forwarder for any follower that answers, and the search remembered the old primary. So it went back to its first forwarder, and waited there for 5.5 s again.

**Fix.** A search asks whether its way is the primary when it decides, and not when it begins. The primary is left only for a way that has delivered a probe.

**Cost.** None.

**Test.** `TestARefusalOfTheNewPrimarySendsNobodyBackToAForwarderThatIsCutOff` in `internal/net/route`.
