# Why some runs have slow writes

**Problem.** One slice run in several had a write p99 of 86 to 104 ms, and not 5. Reads and lag were normal. One such run also
counted 131 reattaches.

**Suspects.** All 63 nodes share a disk, and get the same bytes at the same time. A small program timed a 4 KiB write and its
sync each millisecond, beside other work on the same ext4 volume, which is mounted with `discard`. One run each:

| Other work | Longest sync, ms |
|---|---|
| None | 3.6 |
| 64 MiB written and then synced; with write-back started every 512 KiB, as the state does | 17; 0.4 |
| 60 files of 8 MiB at once, the same two ways | 132; 26 |
| One file of 64 MiB removed | 6 to 8 |
| 60 files of 8 MiB removed at once | 55 to 60 |

So I expected to find sixty followers removing a log segment together. They do not. In two slice runs of 30 and 80 s, with every
slow sync, step, flush, compaction and segment traced, the followers' own jittered syncs spread the removals over a second or two,
and the longest of 600 took 6 ms. Write p99 was 6.4 and 6.0 ms. The two longest stalls, 26 and 31 ms, struck eight or more processes
at once, and came with no removal and no end of a compaction. Other programs were using the disk.

**Reproduced from outside.** One `dd` of 600 MB with `conv=fdatasync`, during a 12 s run on 23 nodes, held five nodes' syncs for
162 ms. Write p99 became 61 ms, while read p99 stayed at 1.2 ms and lag p99 at 2.4. That is the pattern of the slow runs. The device
has one queue, and a flush waits for whatever was put there before it. The slow runs themselves were not traced, so this is the likely
cause and not a proven one.

**The reattaches are separate.** Short runs with no stall count as many, 172 on 19 nodes. They come in the first seconds, and are
probably children going back to their planned parents after the start.

**After a bulk load the device itself is slow.** Counted every 2 s during a preload of the Murmur slice, the virtual disk took about 1,350 MB/s for
10 s, and then 420 MB/s for as long as it was kept busy. That looks like a limit with a burst allowance. Stalls of 90 to 240 ms come mostly in the first seconds after a preload.

**Nothing was changed.** A write needs all three disks, and here they are one. Members need a disk that other programs do not flood.
[Using old segments again](log.md#built-and-removed-using-old-segments-again) saved the removals, and changed nothing.
