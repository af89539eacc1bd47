# A new primary takes no write until it has read its request ids

Status: open.

**Found by** a power loss on 24 machines, where writes stopped for 11.3 s.

A restarted member must know the last three minutes of request ids before it takes a write, or a repeat could apply twice. Reads go on.

**What is fixed.** It indexed them all first. It now only sieves those that are over 5 s old, which takes under a third as long, and indexes them afterwards. A write that the sieve may hold waits for that index, and so does an inquiry for a Redis watch.
In the simulator's power loss of a whole group, writes now return after 8 to 12 s, against 15 to 19 s.

**Cost.** Those that wait for the index do so up to a third longer. The sieve takes four to eight bytes for each id, until the index is whole.

**What is left.** Sieving takes about 0.1 s of one processor for each million writes. That still passes the 10 s of P5 with some millions, on a twentieth of a processor. A repeat of an older write waits for the whole index, which took 18 to 20 s with 800,000 ids. A new member that takes over while it builds its whole index still finishes that first.

[The journal of the index](../index-after-a-restart.md#a-sieve-first) has the figures, and the designs that were not built.

**Tests.** `TestP5OutlastsTheIndexOfManyRequestIDs` and `TestOnlyARepeatOfAnOlderWriteWaitsForTheWholeIndex` cover the fix. `TestP5OutlastsTheSieveOfFourTimesAsManyRequestIDs` and `TestP5HoldsForARepeatOfAnOlderWriteAmongManyRequestIDs` are expected to fail. They require that writes resume within a further minute.
