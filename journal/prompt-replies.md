# Sending finished replies promptly

## The problem

A connection's goroutine ran a whole window of commands, and only then wrote their replies. In three regions, 30 `GETDEL`s on one tag took 0.25 s each, so redis-py heard nothing for its timeout of 6 s
and [sent them again](bugs/slow-pipeline-withholds-replies.md). On a raw connection the longest silence was 12 s for 50 `GETDEL`s, and 24 s for 50 times `SET` and `CS.INCRBY`.

The old rule flushed between windows, if 0.5 s had passed. So even a reply of an earlier window could wait 4.5 s behind one command for a dead shard.

## Options

| Design | Outcome |
|---|---|
| A lane ends its pass after 0.5 s, as it does to probe a hang-up | It bounds the sum of many requests, and not the wait behind one. It also makes shards that run side by side wait for each other. Kept only for quick reads of several shards, whose results may not stand. |
| Flush before every wait | A system call for each window, and still nothing within one. Not built. |
| Run the lanes in other goroutines, and keep the connection's for replies | Every pipeline pays for the hand-over, although few are slow. Not built. |
| Encode and send in the background, while the connection goes on | A reply inside `MULTI` may run a command of the connection, and a large one must not be collected whole. Not built. |
| **A timer stands in for the connection while that waits** | Chosen. |

The connection's goroutine marks its waits. If one is under way 0.1 s after the first, the *courier* takes over the output and the stream, and sends the replies of the jobs at the front whose results stand.
A result stands when its lane is done with it, or, for reads that run side by side, once the usual test of their order has passed. The goroutine cannot return from its wait until the courier's write has ended,
so nothing else needed a lock.

The courier leaves a window's last reply. A fence is sealed, and a closing server makes its last call, just before that one leaves.

## The price

A wait that has replies in hand takes a lock twice, and sets a timer at most ten times a second. A slow pipeline makes up to ten more writes a second.
That did not show in `redis-benchmark` with eight connections to a follower of four nodes, on four busy cores. The builds ran in turn, and differ in other fixes too.

| Thousand a second | Before | After |
|---|---|---|
| `SET`, pipelines of 16 | 2.0, 2.2, 2.5 | 2.5, 2.0, 2.5 |
| `GET`, pipelines of 32 | 80, 82, 72 | 82, 76, 79 |
| `CS.GET MAXAGE 5000`, pipelines of 32 | 218, 203, 212 | 212, 233, 212 |

A fence's error can now leave before the fence is sealed, so a write that answers it may be refused once more.

A client that gives one deadline to a whole pipeline, as go-redis does, gains nothing. Nor does a reply that waits for memory.
