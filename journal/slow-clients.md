# Slow clients with large values

## The problem

A connection kept a whole command, a window of up to 64 answers and an encoded reply for as long as its client took.
`TestSlowRedisClientsWithLargeValues` points 500 such clients at a node of 256 MiB, beside a prompt one that writes and reads 1 MiB.

## Options

| Design | Why, or why not |
|---|---|
| One budget, and wait for it | The slow clients get it first and keep it. Nobody else can then use a large value. |
| One budget, and hang up on the slowest | Simple, and bounded. But a stock Redis client reports a lost connection to its program, and may repeat an `INCR`. |
| Drop a stalled value, and read it again | It may have changed after half of it was sent. It does nothing for input. |
| **Past the budget, wait in a file** | Everyone is served. It costs a copy through the page cache, and only once the budget is gone. |

The first three were not built for RESP. There are two budgets, so that no timer has to decide who is slow. A lease is never waited
for, and its holder may wait for its client. A loan is waited for, and its holder never does. Neither can deadlock.

The Go port had the same fault, and there the second design is right: that client repeats under the same id, and a
connection's backlog is filled inside protocol steps, where no file may be written.

## What failed

A read's size is known only once it is made. Dropping an answer that had no room bounded the live memory, but 500 connections made garbage faster than it was collected.

| `READONLY` `GET`s | Most resident, times `--memory` |
|---|---|
| Drop what has no room, and read it again under a loan | 2.75 |
| Also expect the next answer to be as large as the last | 1.33, 1.36 |
| Also allow only four reads of the own copy at once | 1.17, 1.37, 1.51 |
| Instead, do not merge a connection's first read with others | 0.45, 0.47, 0.51 |

The third row was a wrong guess. The garbage came from new connections, whose first 16 reads waited for a proof, woke together, and copied 5 MiB each to learn that they were too large.
Connections that all turn from small values to large ones at one moment can still make such a burst.

## Result

| 500 slow clients | Before | After |
|---|---|---|
| `GET` | 19.1 | 0.55 to 0.61 |
| `GET` after `READONLY` | 24.3 | 0.45 to 0.54 |
| Half of a `SET` | 2.5 | 0.33 to 0.38 |
| Gets on the Go port | 5.7 | 0.74, 0.75 |

Those nodes held almost no data. With 300 MB stored and read first, so that the caches were full, the three Redis rows were 0.89, 0.90 and 0.86.

The prompt Redis client's median for a write and a read was 61 to 69 ms, on a machine with a load average of 35. Its worst was 1.3 to 2.6 s,
in line behind the crowd's first values, which their sockets take at once.
