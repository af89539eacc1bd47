# Reads in batches

## The problem

After [the first work on reads](cheap-reads.md), pipelined ones still took 1.6 to 2.0 times Valkey's processor time. A server that looks nothing up takes 0.2, so a factor of ten seemed to lie in our own code.

That guess was wrong twice over. A third of the Go row was the benchmark's fault: it warmed the follower through a client that had left it during a restart, so the first rows read from files.
With that fixed, the old build took 0.9 to 1.1. And the floor's replies come from a warm buffer, while real rows come from memory that the processor has not cached. For a quick `GET` the kernel took 40%, waiting for memory 15%, and the whole chain of calls for each key 15%.

## The design

A read of one small string that the row cache has now needs no request or response. A batch of 32 keys has one pull of the feed, one count of time, and one addition to the counters. Each key is still judged by its shard's proof, before the state is read.
The path only succeeds. A row that is missing, large, nearly due, a collection, or older than the session starts again as any other read, so errors and waits still have one copy.

## What each change gains

Figures are from `peers --case costs`, as multiples of Valkey's time. They are medians of three short runs on four cores of a machine with a load average of 60 to 140. Compare only within a row.

| Change | Read | Before | After |
|---|---|---|---|
| The reads that wait for a sighting share one timer | Quick `GET`, `MGET`, page | 1.34, 1.78, 2.60 | 1.23, 1.68, 2.26 |
| Before a ping, the loop looks again for ready connections | The same | 1.23, 1.68, 2.26 | 1.08, 1.40, 2.05 |
| | One caller's quick `GET`. So it now looks only while reads share pings. | 3.3 | 3.5 |
| Batches, with their own coder of answers. This pair also differs by the huge pages. | Go get, multi-get | 0.92, 1.45 | 0.82, 1.00 |
| The cache's index moves to huge pages | The lookup's share of a Go multi-get, and of a quick `MGET`, in one profile each | 30%, 34% | 22%, 30% |
| A pipeline's scans share a round | Linearizable page | 10.2 | 3.6 |
| A free turn does not split a frame. This pair also has all the others. It was taken back, since `TestASmallFrameGathersLittleBeforeItsTurn` bounds that frame. See the commit "node: keep large answers in one frame when a turn is free". | Go, 16 KiB | 1.98 | 1.52 |
| A resumed Go connection does not peek at its socket | Thin Go. The peek was 10% of the profile, but most of that was cache misses, which the read now takes. | 1.21 | 1.28 |

The huge pages did not show in timed runs, only in the profile. Reused timers and buffers, a bell that takes no lock, and parsing a page's rows in place were not measured alone.

All together, on a quiet 32-core machine, in three alternating runs of half a second:

| Read | Aim | Before | After |
|---|---|---|---|
| Go, thin | 0.8 | 1.39, 1.07, 1.21 | 1.11, 1.08, 1.25 |
| Go, pipelined | 0.5 | 1.11, 1.10, 0.95 | 0.77, 0.63, 0.81 |
| Quick `GET`, thin | 1.1 | 1.51, 1.22, 1.34 | 1.70, 1.22, 1.65 |
| Quick `GET` | 0.9 | 1.49, 1.45, 1.33 | 1.34, 1.31, 1.33 |
| Quick `MGET` | 0.9 | 1.77, 1.57, 1.70 | 1.42, 1.47, 1.39 |
| Quick page | 0.9 | 2.24, 2.13, 2.11 | 2.18, 2.15, 1.92 |
| Linearizable `GET` | 2.5 | 2.82, 2.70, 3.56 | 2.81, 2.51, 2.90 |
| Linearizable `MGET` | 3 | 2.58, 3.17, 2.73 | 2.56, 2.88, 2.62 |
| Linearizable page | | 9.6, 8.8, 8.6 | 4.1, 3.6, 3.8 |
| The slice's servers under a crowd, in cores. Valkey's took 11.0. | 7.7 | 11.9, 11.6, 12.0 | 11.5, 11.1, 11.6 |
| Its clients. Valkey's took 7.8. | 7.0 | 9.5, 9.7, 9.9 | 9.1, 9.0, 9.1 |

In the two dear runs of the thin quick `GET`, the other nodes were three times as busy too. The cause was not found. Six further pairs on the busy machine gave 69 to 74 µs before, and 66 to 73 after.

## The Go client

A call no longer holds its result, a single key has a short encoder, `MultiGet` sorts its keys and needs no map, and a client reads one clock less once it is 5 s old.
A multi-get of 20 fell from 50 to 47 µs with the benchmark's checks. A pipelined get did not change measurably.

A thin client's caller now sends its own frame, if its last few reads each found nothing in flight. At first that held for `GetAsync` too, as in the commit "route: make a read cheaper for the Go client".
The slice above was measured so, and its read p99 rose from 2.1 and 2.3 ms to 3.8, 5.4 and 10.8. The likely cause is that each of the generator's goroutines starts 79,000 reads a second, and then also made 16,000 system calls.
So only a call that blocks does it now.

## What is missed, and why

| Read | The profile | What is left to try |
|---|---|---|
| Go, thin | The answer's packet 40%, sleeping and waking 30%, receiving 9%, the lookup 5% | Only a tick or fuller packets, and [the tick doubles the p99](one-loop.md). |
| Go, pipelined | Sending 26%, sleeping and waking 24%, waiting for memory 20%, the rest of the lookup 13%, decoding 4% | The first three alone are about 0.5 of Valkey's. |
| Quick `GET`, thin | The reply 30%, the ping and its answer 28%, sleeping and waking 20%, the lookup 4% | Fewer pings would need a longer tick. |
| Quick `GET` | The ping and its answer 26%, the lookup 22%, the reply 19%, sleeping 13% | A least gap between pings, which would add to every read's wait. R6 does not let us drop them. |
| Quick `MGET` | The lookup 39%, half of it waiting for memory; the reply 20%, the ping 17% | Two locks for each key could become counters that a reader checks. |
| Quick page | The scan 25%, the ping 23%, the reply's packet 21%, sleeping 11%, encoding 6% | Four pages pay for a ping. The same page takes the Go port 1.1. |
| Linearizable `GET` | Asking for rounds 19%, taking their proofs 19%, the reply 15%, waiting 12%, the lookup 12% | One round for a sync set. Shared rounds (F6) cover only shards that are not being written, so they would help this benchmark and few real loads. Not built. |
| The slice, on 12 nodes | Steps for feeds and the sync set 40%, clients' sockets 13%, sleeping 13%, the log 8%, decoding and looking up reads 7% | Reads themselves are too small a part to reach 0.7. |

## An idle node

A Go timer wakes a sleeping process about four times: the poller rounds its wait down and then waits again, and the runtime's monitor wakes for it too. The tick and the governor now use a timer of the kernel.
A node that has been woken late goes back to Go's own, since a busy process notices those sooner. Both builds ran at once, with six followers of 86 shards each.

| | Before | After |
|---|---|---|
| Context switches a second | 175, 183, 206 | 130, 136, 137 |
| Percent of a core | 0.89, 0.94, 1.97 | 0.74, 0.98, 1.47 |
