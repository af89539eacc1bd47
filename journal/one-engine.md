# One engine for all commands

## The problem

A command on a collection was one function, which ran where the data is. A command on a string was planned in the Redis server. If it read before it wrote, the server *rehearsed* it on rows from a near copy, against a guess of the primary's clock, and wrote it under version checks.

- A server gave a key to one such transaction at a time, for the whole commit. The usual rate limiter, `MULTI`, `INCR`, `EXPIRE NX`, `EXEC`, was refused at 40 a second with a secondary 60 ms away.
- The conditions of `EXPIRE` were written twice, `SET` was parsed three times, and RESP had two writers. Scripts would have needed a third form of each command.

## What was chosen

**One table,** in `protocol/command`. A row has the name, the arity, the places of the keys, the level, flags and a body. The lists of names in the meter and the importer became flags.

**The primary evaluates every transaction that writes.** Release 6e8a7280 had all the ops for that, since its transactions on collections went that way. So it needs no new level.

**The commands on strings keep their planners,** as bodies. A server sends the ops, which old primaries know and which skip the parsing of a command. The engine can also run the plan, for the Go client and for a command that calls others (`Runner.Nest`).

**Large old values are still fetched first.** Nothing is rehearsed on them: the primary decides every condition, and the server only follows the results to see which value each read met.

| What a transaction returns | At level 5 | At level 4 |
|---|---|---|
| No value, as with `EXPIRE NX` or `TTL` | One write, which may share an entry | The same |
| Values of up to 256 bytes | One write. It shares an entry while that is the shard's average, and otherwise looks at a copy first. | As the next row |
| Larger values | Fetched and checked. After a lost check they are logged. | Fetched and checked. After a lost check they are logged, at up to 32 KiB a second for each server. |
| Over 1.5 MiB | Fetched and checked until that succeeds | The same |

## Options that lost

| Option | Why not |
|---|---|
| Log every old value (not built) | An outcome holds 1.5 MiB, and a transaction may read 4 MiB. `GETEX` of a session of 200 KB would send it to 62 copies. At level 4, members keep replies for three minutes, which has [stopped other shards' writes](bugs/contended-getset-spends-the-receipts.md). |
| Always fetch first (not built) | It would be about 40 lines shorter, but a pipeline of `GETSET`s would take a round trip for each. |
| Always let the primary refuse large values, and fetch only then | Every large value would cost two round trips to the primary, where it had cost one. It is done only [where nobody has looked](check-of-the-write-path.md), for values over 4 KiB. |
| At level 4, let each lost attempt earn 256 logged bytes, as before | It made 665 `GETSET`s of 200 bytes a second, against 218 now. But turns had kept the losses few. Without them the logged bytes grow with the number of writers, and nothing bounds that memory. |
| Read the values again after a loss | They are logged next anyway. Leaving the read out took 10 KB values from 622 to 775 a second. |

## Figures

One key, through a gateway in the primary's region, from 200 connections that each wait for their reply. Six nodes in three regions, 60 to 120 ms apart, shared four cores with the load. The round trip limits that to about 2,900 a second.
Each figure is successes a second in one run of 6 s. Counters had to equal the successes, and no old value could be returned twice.

| Commands | 6e8a7280 | This gateway, nodes of 6e8a7280 | Level 5, three runs |
|---|---|---|---|
| `MULTI`, `INCR`, `EXPIRE`, `EXEC` | 2,719 | 2,771 | 2,503 to 2,795 |
| The same with `NX` | 3 | 2,777 | 2,577 to 2,737 |
| `MULTI`, `SET NX EX`, `INCR`, `PTTL`, `EXEC` | 1 | 2,805 | 2,621 to 2,747 |
| `EXPIRE GT` | 1 | 2,820 | 2,368 to 2,734 |
| `MULTI`, `INCR`, `GET`, `EXEC` | 3 | 798 | 1,955 to 2,067 |
| `GETSET` of 200 bytes | 6 | 218 and 223, once with 1% refused | 2,687 to 2,803 |
| `GETSET` of 10 KB | 6 | 25, and most were refused | 770 and 775 |

6e8a7280 refused nearly all of those below the first row, and its gateway does so with the new nodes too, at 6 a second. In two of its runs the counter differed from the successes. The load did not record whether those met `UNKNOWN`, and a repeat of both made 6 a second with the right count.
With regions 1 ms apart and 48 connections, `GETSET` of 10 KB made 95, 118 and 1,716 a second in the three settings.

## Wrong guesses

- **That moving the planners would cost nothing.** At best a pipelined `SET` took 0.77 µs in the Redis server, where it had taken 0.65, since its op and its plan were copied through two more calls. It now skips the parser of options, and its key is hashed once less.
- **That a run of `APPEND`s could log each value.** Five on a value of 1 MB would pass an entry's limit. So one caller's commands on a string log only the last, as those on a small collection do.

These are the medians of 15 alternating runs on one shared core, before and after the change, in two series. The router was a stub.

| In the Redis server | Before | After |
|---|---|---|
| `SET`, in a pipeline of 200 | 1.02 and 1.05 µs | 1.00 and 1.03 µs |
| `SET EX` | 1.35 and 1.36 µs | 1.12 and 1.17 µs |
| `BenchmarkBatchOf32Gets` | 7.7 and 8.1 µs | 7.8 and 7.8 µs |

Three real nodes under `valkey-benchmark -P 32` showed no difference beyond their noise, in four alternating runs. A `SET` took 8.7 to 10.2 µs of their processors with either build. A `GET` took 1.4 to 2.3 µs before, and 1.7 to 2.2 µs after.

## What is left

- Primaries must take a `TimeRange` for as long as gateways of 6e8a7280 may connect.
- `TTL` from a Redis client still uses its server's time of day, since old copies cannot run it.
- `precedence.go` stays. Reads of several shards need it, and it helps the transactions whose values cannot be logged.
