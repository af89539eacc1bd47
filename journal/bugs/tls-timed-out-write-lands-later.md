# A TLS client's timed-out write landed over its next one

Status: fixed from feature level 4, but for the gap below.

**Found by** the tester of [postmarks](../postmarks.md).

**How it showed.** Three regions were close together, and had no table of distances. A follower was paused. A TLS client sent it `SET k old`, timed out, closed, and got `OK` for `SET k new` at the primary. After the pause, 8 of 8 keys went back to `old`.

**Cause.** The postmark allowed for a round trip of 50 ms, which is the guess for an unknown distance. The real one was under 1 ms, and the difference acted as a grace.

**Fix.** It allows for no more than the connection has measured, and for nothing until the second reading of the clock. The first try trusted the greeting. That took some milliseconds on a busy machine, and in one of two runs all 8 keys still went back.

**Cost.** On a new connection to a far node, the first writes of a hot key are refused once. [A narrower gap stays](write-within-the-grace-lands-later.md): on a starved machine, 2 of 72 keys still went back. The likely cause is a reading that took over 10 ms.

**Test.** `TestATableThatOverstatesADistanceAddsNoGrace`.
