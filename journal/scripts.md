# Scripts run in the primary's step, and all their work is counted

**The problem.** Every common lock and rate limiter is a Lua script. Without scripts, redis-py's `Lock` could be taken and not released, and django-redis fell back to `GET` and `SET`, and lost most of its increments.
A script is a user's program on the primary, so it must not stall the node, exhaust its memory, or see half of another write.

## The first interpreter

[An evaluator of our own](an-evaluator-for-lua.md) has since replaced the one of this section. Its libraries and its way of charging stay.

| Option | Why not |
|---|---|
| Lua's own C code | The binary is built without cgo. As WebAssembly it would be a blob that `go build` cannot make. Not built. |
| go-lua, golua | They are Lua 5.2 and 5.4. Scripts for Redis assume 5.1. |
| An evaluator of our own over gopher-lua's parser | It could be quicker, but the language would be ours to keep. Not built. |
| gopher-lua as it is | It has no limit on memory. `t[60000000]=1` fills an array of that length in one instruction, a pattern can backtrack for seconds, `tostring(0.1+0.2)` has 17 digits, and `"010"+1` is 9. |
| **gopher-lua's parser, compiler and machine, with a rewritten tree and our own library** | Chosen. |

The rewrite turns indexing, assignment, concatenation, constructors, `#` and `...` into calls that charge. One file reads the private layout of a table, and a test checks that layout.

**A clock as a backstop was planned and dropped.** It would have spared the rewrite of comparisons and lookups, but a script would then fail on a busy machine and pass on an idle one. Everything is counted instead.
`BenchmarkHogs` has 50 scripts that each try to get much for one step. Its first run found two holes, on a very busy machine:

| Script | First | After | Cause |
|---|---|---|---|
| A lookup through 98 metatables, in a loop | 17 s | 0.36 s | The machine follows the chain in one instruction. Chains now end at 12, and instructions cost six times as much once there is a metatable. |
| Calls beneath 18,000 open upvalues | 2.0 s | 0.12 s | Each return walks that list. |
| The other 48 | Up to 0.42 s | | |

**The random comparison with Valkey found bugs in gopher-lua,** which no hand-written case had. `a = (x or y) and a` overwrote `a` too early, and a loop whose first instruction is a jump went astray.
Reading its source showed three more: an error that `pcall` catches detaches the upvalues of the functions outside it, a `break` leaves those of inner blocks open, and several targets of an assignment are stored too early.
The rewrite avoids four of them, and each `pcall` gets a thread of its own for the fifth. A sixth came from a case by hand: `local f = function` saw its own name.

**Its arithmetic turns `-0` into `0`.** Doing all arithmetic in operators keeps the sign, but a loop of it then took 7.7 to 8.8 ms against 1.5 to 2.3, and four times the budget. A token bucket's script took 10 to 12 µs against 7 to 11.
That price is paid, but for a sum with a number other than zero written in the source, such as `i+1`, which cannot be `-0`.
4 of 20,000 random scripts still differed, since Lua 5.1 keeps one constant for both zeros, and which one depends on the order of the source. That is not copied, and the comparison now draws no product that Lua would fold.

**A second search for free work** ran 58 more scripts against real processes.

| Script | It took | Cause |
|---|---|---|
| A plain `find` of 1.7 MB, with near misses | Over 4.6 s | `strings.Index` is quadratic for those. Each try is now charged. |
| A format of a million flags, in `pcall` | Over 4.6 s | Its error was charged, and the reading was not. |
| Computed numbers kept in a table | 310 MiB on a node of 256, and now 129 | Each kept a block of 32 numbers alive. A table now takes a copy. |
| 300 long reads through one gateway | 4.6 s for any other client's `SET`, and now 0.4 to 0.5 s | Each had a first try of 4,096 visits in the connection's line. A script now has 512. |

## Where a script runs

The plan was a worker for every script. A worker takes one script of a key at a time, with two hand-overs for each, so a hot key would have been bound by those. A script is instead tried in the step like any command, and moves to a worker if it passes 1,000 visits.
The limiter's script takes 9. A try that stops has had no effect, so a user cannot tell.

Servers merge many clients' writes into one entry, so a long script would have held up its neighbours. Such a write now fails as soon as it is not short, and its parts are sent again alone.

Whether a script needs the time of day (W3) is found as it runs. Asking for every script would have cost each release of a lock a ping, and refused all scripts while two clocks are tied.

## Undeclared keys

| Option | Why not |
|---|---|
| Refuse them | BullMQ and asynq build their keys' names in the script. |
| Reserve the shard for each long script | It holds up every other client of the shard. |
| Run, and check afterwards what was read | A hot key starves the script, and the engine would meet heads and elements that do not match. |
| **Claim the key's tag, and start over** | Chosen. Most scripts have one tag, so they start over once at most. |

On a follower, a key's present row is also that at the read's position if its version is no later. An absent key proves nothing, so the script runs on to learn its other keys, and then starts again with all of them.
Stopping at the first such key would have made a script of n keys run n times.

## TIME

The clock by which keys expire has milliseconds. A well-known limiter uses the microseconds of `TIME` as the name of a member, and would have counted all the requests of a millisecond as one. So a node never gives two scripts the same time.

## A missed target

A limiter on one hot key was to make twice Valkey's durable rate. It makes [about one and a half times](figures-of-features.md#scripts). On a busy machine it had seemed to be twice.
There the interpreter took about 10 µs of a call, and a plain `INCR` through the same gateway was only a third faster. The quiet machine has not been profiled.
