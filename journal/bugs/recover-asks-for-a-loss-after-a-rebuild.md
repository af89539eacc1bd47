# `cascade recover` advised a loss after a good rebuild

Status: fixed.

**Found by** the tester of the fix for [rebuilding members](rebuilding-member-blocks-failover.md), once, on real processes.

**How it showed.** `recover` rebuilt all eight shards with no loss. It then said that nodes had not vouched for the store, advised `--accept-loss` and exited with 1, although the cluster was healthy.

**Cause,** by reading. A node reports a swap that it has held back for 2 s more. The rebuild ended that wait, and the shards took writes within the 2 s, so `recover` took the old report for a new one.

**Fix.** `recover` heeds such reports only while the store has a restart in question. A rebuild leaves none.

**Test.** `TestAWaitFromBeforeARebuildAsksForNoLoss` fails without the fix.
