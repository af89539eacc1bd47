# A paused newcomer kept deleted values for as long as the pause

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** `cascade rebalance pause` came while a new node fetched a snapshot. With `--erase-within 15s`, it had a deleted value after 66 s.

**Cause.** A pause stops the feeding of any copy that has never caught up, though it may have all its rows by then.

**Tried.** Feeding every copy that has data took from the pause what it is for. In the simulator, 13 MB still came in 10 s of one.

**Fix.** Such copies go on only once they have waited for a sixth of `--erase-within`. No new one is started.

**Cost.** A pause of over 28 hours, by default, lets the begun copies finish. That time starts again with the node, and the metric of erasure shows the wait.

**Test.** `TestAPausedNewcomerFinishesOnlyItsBegunCopyForErasure`.
