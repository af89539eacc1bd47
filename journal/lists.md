# How a list is stored

## The problem

Celery, RQ and asynq need lists, and so does any inbox that keeps duplicates or values of over 1 KiB. A queue deletes at one end for ever, and in a log-structured store a walk from "the start" then passes
every deleted element until a compaction. Sorted sets met that, and carry a floor and a ceiling for it. Each change is also logged to about 60 followers, so it should log only what it touches.

## Options

None of the losers was built. They were judged by what they would log and read.

| Form | A push logs | `LREM` in the middle logs | `LINDEX` | Why not |
|---|---|---|---|---|
| Chunks of about 1 KiB, as Redis has | A chunk | A chunk | Walks chunks | It logs 10 to 30 times as much for a push, and a feed cannot say which value came. |
| Consecutive numbers, renumbered after a removal | One value | The shorter side | One lookup | RQ and asynq cancel a job by `LREM`. In a queue of 50,000 that logs megabytes, and at 100,000 it is refused. |
| Fractional places, with an insertion at the midpoint | One value | One deletion | Walks, once any place is fractional | It only makes `LINSERT` cheaper, which no library that was looked at uses, and still needs renumbering in the end. |
| **Whole numbers, with gaps** | One value | One deletion | One lookup without gaps, or else a walk from the nearer end | Chosen |

The head has the count and both ends, so "no gaps" is one comparison. A pop from a list without gaps is one lookup by name, and `LTRIM` reads nothing. A walk starts at an end's place, so it never meets what a queue has left behind.
`TestWorkAtAListsEndsDoesNotGrowWithIt` holds the reads and effects equal for 100 values and for 50,000.

## Places solved backups too

A backup lays an archive's changes over a base by members' names, and a restore stores pieces in any order and perhaps twice. `RPUSH` can do neither. With the place as the name, a list is to those tools a hash,
and the only new parts are three internal commands that store, delete and scan by place. A live copy of a cluster repeats a queue's changes the same way.

One mistake came of it. An import's final check compared members by name, and places differ from the source's indexes once a followed push has moved an end. The test of following found it, and the check now counts indexes.

Redis replicates `LMOVE` as it is, without the value. The two keys may lie in different shards here, so an import cannot repeat it. Copying both keys again would copy a long queue for each job. So it pops from the first, and copies only the second.

## What a backlog costs

A pop of a value that has been flushed reads its block from the page cache, under the node's lock: 3.2 µs of 4.6 in a profile of 300,000 pipelined pops from a list of a million. Neighbouring pops read the same block again.
Keeping the block would save most of that, but a node can already make about 200,000 such pops a second, and a gateway passes on far fewer. It was left.
With 128 clients and all servers on one core, `RPOP` made 14,200 a second on a list of a million, 15,100 on one of 60,000, and `SET` 15,700.

A queue with 256 clients kept its rate for ten minutes, with all servers on one core of a busy machine: 6,900, 5,700, 7,600, 7,900 and 7,000 jobs a second in five stretches of two minutes.

## Speed

[A later entry](figures-of-features.md#lists-beside-valkey) has the figures. A queue makes 1.6 to 1.8 times Valkey's rate in the same run, and a capped list 1.0 to 1.4 times, where the aim was 2. `LRANGE` costs 1.2 to 2.1 times Valkey's time.

Little of that is the list's. Of the 26 µs that all servers spent on an `LPUSH` with an `LTRIM` on one core, the two commands took 1.5, and most of that was finding the head among the unapplied entries.
An `LRANGE` that repeats comes from the cache of answers, and costs what a `ZREVRANGE` does. On one shared core that was half of Valkey's time, and on 16 it is about twice, so the cost is that of spreading 8 connections over many processors, or of something else that one core hides. That was not looked into.

A queue's job is two writes through a gateway, which took 5 cores. Its profile of lock waits had 138 to 173 s in a run of 5 s, and nearly all of it at the lock of `leavers.go`, under which each write makes three system calls.
So writes that waited for that lock together were made to share those calls. In three runs each, in turn, a queue then made 22,100 to 23,100 jobs a second against 20,500 to 22,900, and a limiter 28,000 to 30,900 calls against 27,300 to 29,800.
That is within the spread, and the rule guards against lost writes, so the change was taken back. It is the commit "resp: let writes that wait for the gateway's lock share a look at the kernel".
A write also takes that lock three times. The next thing to try is to take it once for all the connections of a turn.
