# Background work must not leave a node deaf

**Problem.** With a million keys the slice held only 1.2 times its load, on half of its cores, and the slowest read of nearly every run took 19 ms.
I had blamed compactions and the shared disk. But 19 is two periods of the Go runtime's monitor thread, and the figure did not move with the disk.

## A sync kept the only processor

A quiet node runs [one processor](slice-cost.md). A goroutine that blocks in a system call keeps it until the monitor has seen the same call twice.
In a process that mostly sleeps, the monitor has backed off to 10 ms, and the start of a call does not wake it from that sleep. So during about one
sync a second, a follower read no socket, and neither did its subtree get anything. The profile could not show it, since nothing was running.

Now a wait for the disk brings a processor of its own, which stays for 10 ms afterwards, so a member keeps its one (`e9741bf`). Two clusters at the same
moment, on 14 vCPUs of an EPYC VM whose disk was shared, with `cascade bench --shards 86 --keys 200000 --duration 15s`. Times are in ms, before and after.

| Load | Lag p99 | Lag p99.9 | Read p99.9 | Slowest read | Cores |
|---|---|---|---|---|---|
| 23 nodes, the slice's rates a node | 0.61, 0.52 | 2.37, 1.07 | 1.98, 1.99 | 18.9, 6.3 | 1.74, 1.78 |
| The same again | 1.02, 0.93 | 3.36, 1.59 | 3.41, 1.96 | 18.8, 6.7 | 1.77, 1.84 |
| 13 nodes, three times those rates | 2.91, 1.36 | 6.79, 2.53 | 6.59, 2.40 | 18.8, 11.5 | 1.83, 1.85 |

Alone on a 32-vCPU machine, the next search for the peak found 3.4 slices, where the last had found 1.2. Later searches on other hosts found 2.8 and 1.7, so only part of that is this change.

I had tried two processors all the time, and had rejected them for a tenth more CPU and no visible gain. That comparison looked only at p99, on a noisy machine.

| Other ways | Why not |
|---|---|
| Hand the processor over at once, by linking to the runtime's private `entersyscallblock` | It would replace Pebble's file layer, and wake a thread for each sync of a member. Not built. |
| Followers sync every 512 KiB, so that each sync is short | Worse. At three slices, write p99 was 9.0 to 26 ms in twelve runs, with a median of 17. The usual median was 10, with 92 and 238 just after the preload. The disk's cost is the number of syncs. |

## A frame waited for a compaction's time slice

A thread that wakes on a core where a flush or a compaction is running waits for the rest of that one's slice, up to 2.8 ms here. A write passes five such wake-ups
on its way to a reader. Medians of 8 or 10 runs of 3 s, of `go -C peers run . --case slice` with servers on 9 cores. The disk was shared, and its stalls
raised lag in the second table.

| | Lag p99 | Read p99 |
|---|---|---|
| As it was | 1.69 | 1.74 |
| Each job on a locked thread with `SCHED_IDLE` | 1.10 | 1.52 |
| Each job on a locked thread with a 50 ms slice (`ee2b761`, there without `SCHED_BATCH`) | 1.44 | 1.53 |

| Two sets of runs each | Lag p99 | Read p99 |
|---|---|---|
| As it was | 4.8, 3.3 | 2.5, 2.2 |
| **Every thread asks for 0.3 ms slices** (`eab7e88`) | 2.5, 1.6 | 1.8, 1.6 |

`SCHED_IDLE` was best, and is unsafe: on a full machine that thread starves, and the collector and Pebble's lock wait for it. An ordinary user also cannot undo it.
The long slice needs a locked thread, and Pebble passes every 4 KiB block to a second goroutine. With it the Murmur slice took 21 cores in one run, and not 15 to 17.
Short slices need neither. On a machine that ran nothing else, I could not tell their gain from the differences between its hosts.

## What did not help

| Change | Result |
|---|---|
| A 256 KiB buffer under compactions' writes | 0.78 s of CPU for a compaction of a million rows, against 0.79 |
| 16 KiB blocks as well | 0.61 s, but every read that misses would unpack four times as much |
| 64 KiB index blocks; no compression | 1.97 and 2.19 cores against 1.85, for three clusters of 11 nodes at once on the Murmur mix |
| Removing old files at 8 MiB/s | Write p99 12.1 ms against 7.9 on the Murmur slice, one run each |
| Flushing and compacting when a bulk load ends | Not built. A failover looks like such a pause, and all sixty copies would then compact at once. |
