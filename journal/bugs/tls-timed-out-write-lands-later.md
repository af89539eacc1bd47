# A TLS client's timed-out write landed over its next one

Status: fixed from feature level 4, but for [a narrower gap](write-within-the-grace-lands-later.md).

**Found by** the tester of [postmarks](../postmarks.md).

**How it showed.** Three regions were close together, and had no table of distances. A follower was paused. A TLS client sent it `SET k old`, timed out, closed, and got `OK` for `SET k new` at the primary. After the pause, 8 of 8 keys went back to `old`.

**Cause.** The postmark allowed for a round trip of 50 ms, which is the guess for an unknown distance. The real one was under 1 ms, and the difference acted as a grace.

**Fix.** It allows for no more than the connection has measured, and for nothing until the second reading of the clock. The first try trusted the greeting. That took some milliseconds on a busy machine, and in one of two runs all 8 keys still went back.

**Cost.** On a new connection to a far node, the first writes of a hot key are refused once.

**Second fix.** On a starved machine, 2 of 72 keys still went back. Busy loops alone did not repeat that in 72 tries, since one quick reading in two is enough.
Stopping the primary for 40 ms at a time, while a restarted follower first read its clock, made it 24 of 32. A trace showed an allowance of 30 to 72 ms in every round that lost keys, and of under 1 ms in the others.
Such a write yields from its hang-up on, with a margin of only 10 ms, and the allowance was added to that. Now the trip counts from the time of sending, which is put 0.1 s before the hang-up. So one of up to 80 ms adds nothing, and 0 of 64 keys went back.

[A narrower gap stays](write-within-the-grace-lands-later.md) where the way to the primary takes longer than that.

**Tests.** `TestATableThatOverstatesADistanceAddsNoGrace` and `TestATripAddsNothingToAGraceThatCoversIt`.
