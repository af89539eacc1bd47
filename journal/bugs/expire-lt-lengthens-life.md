# EXPIRE ... LT lengthened a life

Status: fixed.

The tester who followed up leads sent `PEXPIRE ... LT` for 50 ms less than the key had left, during a failover and from a far region. It
gave 1, and the deadline moved later by up to 0.7 s.

The comparison was made when the command arrived, and the life was counted when it reached the primary.

The write now holds only at the times for which the comparison does: see [the wrong clock's case](wrong-clock-expire-gt-deletes-key.md), which has the same fix and cost.

`TestOnlyThePrimaryJudgesTime` shows it.
