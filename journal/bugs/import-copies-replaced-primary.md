# An import ended well after copying a primary that had been replaced

Status: fixed.

**Found by** the tester of documented limits.

**How it showed.** The application wrote to the real primary while the import followed the old one. It exited with 0, and Cascade lacked all of about 190 writes. That took a promotion by hand, with or without Sentinels that could not reach the replica, or an old primary that restarted where its Sentinels did not reach it.

**Cause.** The lack of a witness counted as its consent.

**Fix.** A lone server needs named Sentinels or `--from-is-primary`, and is refused at the start without. A replica that Sentinels list and cannot reach needs that flag too.

Two milder rules were weighed. Failing only if the source has had a replica and has none, or takes no write, misses an old primary with some writers or with a second replica.
Sparing a server that began empty and has never fed a replica would keep the shortest command working in trials. But a primary without persistence looks just like that after the restart that caused its failover.

**Cost.** Every import from a lone server without Sentinels needs one more flag. A false word still gives a stale copy.

**Test.** `TestALoneSourceNeedsSentinelsOrTheOperatorsWord`. `TestAnImportFailsIfAReplicaWasPromotedBeforeIt` required that a dead replica be no obstacle, and now requires the refusal.
