# Starting without reading the whole log

**Problem.** A start read all 256 MiB of the log. On disks that read 25 MB/s, [writes waited 16 to 19 s for that](bugs/k38-log-scan.md) after a power loss.
The scan had two jobs: to find each entry, and to show that nothing synced is missing (S9).

**Decision.** The log saves its index in pieces, and a start goes on from the last piece whose entries the state holds. Everything that only the log has is still read and checked, so S9 loses nothing.
The stream stays in format 1, and stays the only truth.

| Option | Verdict |
|---|---|
| The whole index, after each segment | About 4 MB for each 8 MiB of log, so half as many bytes written again. Not built. |
| A digest of each full segment, made by reading it back | It would parse every entry twice, on every follower. Not built. |
| The entries that the index has gained since the last piece | Chosen. It adds under 2% to the bytes written, and four syncs for each 8 MiB, which the keeper asks for. |

`BenchmarkOpenBesideAState` opens 750,000 entries of 86 shards from the page cache. These are three runs on a busy machine.

| The state lacks | MB read | ms | Seconds at 25 MB/s, computed |
|---|---|---|---|
| Everything, which is what every start cost before | 254 to 257 | 334 to 370 | 10 |
| A sixth, which is 30 s at 4,200 writes/s | 48 to 52 | 124 to 137 | 2 |
| Nothing, as after an orderly stop | 4.6 | 75 to 76 | 0.2 |

After a power loss, up to 12 MiB of blank sectors are read too, since a torn write may have left anything there.

**The three objections that had kept it from being built.**

- **An earlier release may have run since.** The stream only grows, so a summary stays true of its prefix, and later trims are records after it. It names the checksum of its last sector, in case the files went back and then on in another way.
  Only the mark of an orderly stop can go stale. It has the suffix of an unfinished file, which every release removes before it writes.
- **Trimming copies entries forward.** A copy is a new place, so the next summary lists it, and the later place wins as in a replay.
- **The skipped part needs a check.** Every read checks its sectors. A node that meets damage starts over, and the log has dropped its summaries by then, so that start reads everything and repairs it. Rot in a running node was always found that way.

**Price.** Damage to an old entry no longer shows at a start, and may never show if nobody reads that entry.

**Left.** The state flushes every 30 to 60 s, and a start replays that much. Flushing more often would shorten it, and cost compactions at all times.
