# Reads find their blocks themselves

**Problem.** A node holds far more than its memory, so a third or more of its reads miss the row cache. Such a get cost about three times Kvrocks's CPU.
A profile gave 28% to index blocks, 28% to data blocks, 12% to opening iterators and 7% to the collector. The floor, of one read, a checksum and a search, is 3.6 µs from the page cache and 54 from the device.

## Options

These are from an earlier study of the engine alone, in µs for a get and a page from the page cache.

| Option | Cost | Verdict |
|---|---|---|
| Pebble's iterators | 31, 55 | |
| Pebble's `Get` | 28, the same | It gains little. |
| A reused iterator | 31, 62 | It gains nothing. |
| Three times the block cache | 31, 53 | The same. |
| Pebble's filters in the lowest level | 108, the same | They thrash its cache. |
| Blocks of 2 or 16 KiB, no compression, or row blocks | At best a sixth less | Without compression the disk doubles. |
| **The index in memory, and direct reads** | **8, 16** | Chosen. |

By itself, asking the kernel for 50 blocks before waiting for any took a cold get from 69 to 28 µs. Filters in memory took a cold absent key from 50 to 14 µs.

## What changed from that prototype

- It fell back to Pebble for ranges, later pages and long scans. One merging reader now serves every get and scan, so the rare path is not the untested one. `TestDirectReadsMatchPebble` compares the two.
- It built its own index of each whole file, which is ruinous once that does not fit: one miss would load a megabyte. Pebble's index blocks are now kept as they are, each from its first use. One that has no room is read again each time, so a get costs two blocks in place of one.
- Memory goes to files in a fixed order, from the top level down. Eviction by use was not tried, since hot rows are in the row cache and the misses are spread evenly.
- It opened every file at each change, and raced with their removal. Pebble's removal of a file now waits for that file's readers.

The footer and the list of named blocks are parsed here, because Pebble's `Layout` reads the whole index first. So a newer format of file needs a look at `storedfile.go`.

No test fails without the comparison of a row's sequence number with that of a range in its own file. Pebble's compaction marks such a row as obsolete, and the reader hides those anyway.
The comparison stays, because Pebble promises those marks only in files that it writes for shared storage.

## Measured

A follower with 16 million rows (2.5 GB) in 16 shards and the default memory, beside Kvrocks 2.14.0 with 4 KiB LZ4 blocks and a cache of 384 MiB. Reads were uniform and checked, over RESP in pipelines of eight, soon after a restart.
For the device, the server's files were first evicted from the page cache. The figures are the server's CPU in µs, in three alternating runs on three cores. The machine's load was over 100, so only the ratios count.

| | Before | Now | Kvrocks |
|---|---|---|---|
| Get, page cache | 108, 102, 98 | 38, 43, 42 | 34, 38, 40 |
| Absent key | 95, 92, 75 | 20, 20, 23 | 14, 16, 18 |
| Page of 20 | 187, 180, 172 | 80, 93, 82 | 104, 133, 132 |
| Get, device | 274, 264, 329 | 91, 73, 90 | 115, 108, 109 |
| Absent key | 219, 236, 181 | 28, 34, 26 | 19, 21, 19 |
| Page of 20 | 443, 445, 510 | 288, 290, 296 | 336, 410, 438 |

From the device it served 12,600 to 19,700 gets a second, against Kvrocks's 5,500 to 7,600. Indexes and filters wanted 66 MB.

**The aim was half of Kvrocks's CPU, and it is missed.** An absent key reads no block and still costs 20 µs. Part of that is above the state, in the socket and the wait for a sighting (R6).
Within the state the profile is flat, and led by misses of the processor's caches: filters 5%, comparisons 5%, the index 5%, decompression 3%. The next steps are to overlap those misses across a frame's keys, and to ask ahead for pages, which only gets do now.

## Deleted rows

A page behind 300,000 deleted rows took 400 ms, since it visited each delete and the row beneath. A flush now makes a range of 128 or more deletes with no other row between them, at the price of reading those rows once.
In `BenchmarkPageBehindDeletes`, direct reads alone take 35, 36 and 46 ms, and with the range 32, 37 and 25 µs.
Deletes that are still in memory are visited as before, so a scan that passes many starts a flush. Deletes that come a few to each flush stay single.
A scan that crosses 4,096 of those in a row has a range laid over them in the background. In `BenchmarkPageBehindScatteredDeletes` the first page takes 66, 75 and 62 ms, and later ones 0.19, 0.16 and 0.16 ms, through 22 layers.
I had guessed that deletes in random order needed this too. They do not: the flush that has the last of them finds no live row between its own, and makes the range.

## The price

The row cache went from 20/32 of the state's memory to 17/32, and the block cache from 4/32 to 2/32, even where the data is small. A later page of a hot tag is decompressed at each read.

## A second pass

The first table was taken soon after a restart, and a profile showed what that cost: the check of all blocks took 9 to 15% of the node's CPU, and touching the row cache for the first time 11% of a page.

| Change | What it gained by itself |
|---|---|
| The check compares checksums, and no longer decompresses each block into new memory | It takes 1.5 CPU seconds for each GB, in place of 6.8, in one run each. It still reads every file once from the device after each start, for a quarter of the time, and the page cache stays as it was: 2 MB of 1.1 GB before and during. |
| A key is hashed once, and all layers' filter lines are fetched together. Files and index blocks are found by packed words. | The state's share of a get's profile fell from 49, 56 and 54% to 48, 49 and 45%. That is about a tenth of the CPU, and the CPU times themselves were too noisy to show it. |
| Fetching a whole index block before searching it | Little or nothing. The search was 0.53 of the time of reading the block of rows, and is 0.46. |
| Waiting for the device through `io_uring`, and asking for a frame's blocks in one call | From the device, a get went from 75 and 63 µs to 54 and 48, and a page from 182 and 135 to 119 and 100. Pages a second doubled. |
| A full cache takes a page only at its second read | In `BenchmarkMurmurMisses`, 29.0% of the reads need a file, in place of 35.8%. |

**Why a ring.** A read that missed the page cache blocked its thread, and kept its processor until the runtime's monitor took that back. The monitor alone was 15% of the profile, and other connections waited for it.
The ring only fills the page cache. The same read as before then takes the bytes, so no answer and no error depends on it. Asking with `RWF_NOWAIT` saved about 3 µs of 44, and was left out, since it relies on the kernel starting a read that it was told not to wait for.
The kernel finishes a read on the thread that began it, which may by then be in an fsync. So a wait ends after 5 ms, and an ordinary read follows.

**Why no new structure for the second read.** An empty page in the cache is the mark. It takes about 50 bytes, ages like everything else, and every rule for pages already covers it.

### Measured again

A follower with 14 million rows (1.1 GB on disk) and a full cache, on two cores, with the load on a third. The check after a start was put off in both builds. The machine's load was about 80. The figures are CPU in µs, in three alternating runs.

| | Before | Now | Kvrocks | Ratio of medians |
|---|---|---|---|---|
| Get, page cache | 13, 23, 24 | 15, 17, 16 | 23, 20, 24 | 0.69 |
| Absent key | 7.2, 9.2, 9.6 | 9.0, 8.2, 7.8 | 15, 12, 13 | 0.63 |
| Page of 20 | 30, 36, 35 | 32, 33, 29 | 137, 143, 138 | 0.23 |
| Get, device | 32, 47, 43 | 34, 40, 28 | 22, 22, 26, but see below | |
| Absent key | 11, 14, 13 | 10, 11, 9.5 | 12, 13, 15 | 0.80 |
| Page of 20 | 85, 125, 111 | 79, 89, 64 | 376, 277, 584 | 0.21 |

Kvrocks's gets never reached the device there. It keeps strings apart from hashes, and they all fitted its block cache. So gets were run again with a cache of 32 MiB, and with Cascade just restarted. Both then made about one read call for each.

| Get | Now | Kvrocks | Ratio of medians |
|---|---|---|---|
| Page cache | 20, 23, 19 | 23, 27, 19 | 0.88 |
| Device | 44, 48, 37 | 74, 87, 57 | 0.59 |
| Device, gets a second | 19,000, 25,000, 44,000 | 12,000, 9,000, 16,000 | 2.1 |
| Device, one at a time at 5,000 a second: CPU | 134, 166, 180 | 163, 143, 115 | 1.2 |
| The same: p99 in ms | 171, 34, 25 | 957, 41, 15 | noise |

For pages at that rate, p99 was 10, 37 and 29 ms, and Kvrocks could not keep up. The hypervisor took up to a quarter of the processors' time, so no p99 here says much.

**Pages meet the aim of a half. Gets and absent keys do not.** A get of a cached row takes 8 µs through the same port, which is over half of Kvrocks's absent key before the files are touched. One at a time, a get of a thousand hot keys took 115 µs.
Each turn of Redis reads pings another host and waits for it (R6), which doubles the packets and the wake-ups. Kvrocks promises nothing of the kind. Of what the state adds, half is the kernel's read and the decompression.

## An attempt to break the ring

`BenchmarkColdReadsUnderHarm` was written apart from the ring's code. Three real nodes hold 200 MB, which is evicted from the page cache ten times a second. Each of 32 clients rewrites and deletes runs of its own tag's rows,
and compares gets and pages from every node with its exact model. In turn, a node gets a signal on every thread each millisecond, is paused, is stopped in order, is killed, or is wiped.

In 100 such harms over seven minutes, 6.7 million reads went through the ring, and 10.4 million rows were checked. None was wrong, no node crashed, and every orderly stop ended with status 0.
That was one kernel, Linux 7.3, and a device that neither failed nor hung.

## Measured on cores of their own

A follower with 9.4 million rows (729 MiB of files) stood beside Kvrocks 2.14.0, which kept its indexes and filters outside its block cache. The servers and the load had four cores of an AMD EPYC VM to themselves, and shared its disk.
For the device, both servers' files were evicted four times a second. The figures are CPU in µs, in three alternating runs of 1.5 s, or 4 s at a fixed rate. Every answer was right.

| `--memory 256MiB`, and a cache of 64 MiB | Cascade | Kvrocks | Ratio of medians |
|---|---|---|---|
| Get, page cache | 15, 10, 9.5 | 13, 16, 16 | 0.64 |
| Absent key | 14, 13, 12 | 5.7, 5.9, 5.4 | 2.3 |
| Page of 20 | 29, 29, 25 | 55, 48, 52 | 0.55 |
| Get, device | 37, 35, 30 | 43, 46, 43 | 0.81 |
| Absent key | 33, 33, 39 | 6.3, 5.9, 5.4 | 5.6 |
| Page of 20 | 67, 59, 60 | 139, 121, 163 | 0.43 |
| Device, one at a time at 5,000 a second: p99 of gets, in ms | 16, 2.0, 5.1 | 1.6, 1.6, 2.3 | 3.1 |
| The same, of pages | 5.3, 3.9, 3.4 | 192, 394, 237 | 0.02 |

With that memory an absent key read a block, as it does when the lowest level's filters have no room. So the run was repeated with the default, without gets, whose rows would all be cached.

| `--memory 768MiB`, and a cache of 384 MiB | Cascade | Kvrocks | Ratio of medians |
|---|---|---|---|
| Absent key, page cache | 4.7, 5.8, 5.0 | 5.3, 5.0, 4.4 | 1.0 |
| Page of 20 | 21, 19, 18 | 51, 39, 45 | 0.43 |
| Absent key, device | 6.6, 6.6, 8.5 | 5.0, 6.2, 6.3 | 1.1 |
| Page of 20 | 65, 73, 73 | 111, 141, 118 | 0.61 |

**Pages cost about half, and gets and absent keys still miss that aim. So does the p99 of cold gets.** One at a time, a get took 170 to 220 µs against Kvrocks's 100 to 110.
That fits the ping that each turn waits for (R6), but no run here took the ping out to show it.
