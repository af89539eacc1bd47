# A gateway's later write asks who has hung up

A write that its client has given up must not land over a later one. Twice the gateway left that to the connection that was closed: its goroutine had to see the hang-up, judge it, and mark its writes.
Each time the mark came too late for some state of that goroutine. It was [waiting behind a `PING`](bugs/gateway-lands-abandoned-write.md), running a write on borrowed memory, or
[had not run at all](bugs/stalled-gateway-lands-abandoned-write.md). Under SIGSTOP the old value won 64 of 64 times.

## The rule

Before a write starts, it asks the kernel which connections have hung up. Their writes to its tags then end before it, or never start. [The manual](../docs/gateway.md#when-a-client-gives-up) has the promise.

Let A's hang-up reach the kernel before write W does. W asks after it has been read, so it finds A, in an epoll set that listens for hang-ups alone.
A write of A's to the same tag has either been counted as started or not, and that count changes under the same lock as W's mark.

- If it has started, W waits until it has committed, has been barred, or has passed its deadline.
- If it has not, W either waits until A has read all its input and has no such write left, or marks the tag, and the write is refused when its turn comes.
- If A has not been accepted, W waits for that, or marks the listener's queue, and A may not write.

Hang-ups are ranked as they came, and a write waits only for lower ranks than its own connection's, so no wait is circular. The three grace times only choose between waiting and refusing.

## Options

Only the last was built. The others fail on paper.

| Option | Verdict |
|---|---|
| A list of writes in flight, whose sockets a later write checks | It misses input that has not been read, which is the case of the stall. It also costs a system call for each write in flight. |
| Refuse a write that is first seen with a hang-up behind it, if the connection has had a reply | It refuses every client that shakes hands, writes and closes its sending half, and still lets a first command land late. |
| Start all writes in the order of their arrival | Each write would wait for every connection with unread input, so one client that takes no replies would stop all. |
| Always wait for a connection that has hung up | The same, for a client that closes its sending half and takes no replies. |
| Never wait, and refuse its writes to the tags that others write | `printf 'INCR n' \| nc` would fail whenever the counter is busy. |
| Ask the kernel, wait briefly, then refuse | Chosen. Eight scripts at a time on one key got 1,920 replies and no error. |

The orphans went, with their chain for each shard, and so did the exemption for a client whose kernel had taken a reply. That exemption was wrong: after closing its sending half, a client closes the other without a packet.
Waiting by tag, and not by shard, makes up for it. A key alone would not do, because of `CS.DELTAG`.

## Repeats

A pause that stops the gateway's clock made a repeat look quick, and the router asked nobody before a quick one. Now a gateway's router asks before every repeat, and makes none after a hang-up.

A wrong guess was that a healthy cluster needs no repeats. With none, 1 of 24 scripts on a fresh gateway got `UNAVAILABLE`, since a forwarder wanted a newer reading of its clock.
So a write that is known to have written nothing starts again, within its first second, once the cluster's time of day has ruled out a pause. Then 0 of 144 failed.

## What stays open

**Through another gateway.** Take two runs in which gateway G sends a write, and another client's write of the key then commits through H while the network holds G's. In one run G's client has hung up, and in the other it waits.
H and the primary see the same in both, and in the second the write should succeed. G cannot tell them in time, since its message can be held too. So only the attempt's deadline bounds it.
To close it, each write would have to ask every gateway, and fail while one is paused, or carry the version that its client saw. The second is `IFVERSION`.
That argument has a gap: the primary can refuse in both runs, and G can repeat the write in one. [Postmarks](postmarks.md) do that.

The same goes for a write that G has yet to send, if its client might have closed only its sending half. G could refuse all such writes, at the price of `nc`. It guesses instead, by how soon the hang-up came and whether a reply draws a reset.
Those guesses (`farewell.go`) remain for this case alone.

**A hang-up that has not arrived.** If the network holds it, the connection is one whose client waits. If the gateway's own full socket holds it, [a second rule](bugs/hang-up-behind-a-full-socket.md) applies.

**Two hang-ups, one from before its connection was accepted.** The kernel does not tell when that one came.

## What can still land late

| Case | When it can land |
|---|---|
| The later write goes through another gateway or a node, or is a Go client's, and the gateway had already begun to send the first. | The primary [refuses the first](postmarks.md), unless the two were sent within 20 ms, or other clients have overtaken it twice already. |
| The same, and the hang-up came within 100 ms of the commands before it, as it does behind a full socket. | The gateway may take it for a client that still listens, and run its writes until a reply draws a reset. After a pause of 2.5 s it runs none. |
| The hang-up arrives after the later write. The network or a proxy has delayed it. | Until the hang-up arrives, the two writes are concurrent. |
| The client closed only its sending half, behind over 8 MiB of input, or behind any while the gateway has no room to read ahead. | Until the hang-up arrives. The client still gets its replies. |
| Both connections have hung up, one of them before the gateway accepted it. | That one counts as hanging up when it was accepted. |

## What a script that half-closes meets

A client that closes only its sending half, within 100 ms of its last command, still has its commands run and answered, as `nc` expects. But it looks like one that has left, so its writes can get errors that others' do not:

- Later writes wait up to 20 ms from its hang-up for its input to be read, and up to a second for its writes to their own tags to start. Then they go ahead, and its writes to those tags get `UNAVAILABLE`.
  All its writes do if 262,144 tags have gone ahead, or if the gateway took over 100 ms to accept it while others wrote.
- The end of TLS hides how old the commands before it are. So after a stall, or if a pipeline of over 100 ms ends in a trickle, a write gets `UNAVAILABLE` if another client has written its key since the hang-up.
- Its writes are not retried through a failover. One is tried again only in its first second, and only if it is known to have written nothing.

TCP sends a hang-up behind all of the client's input, so a full socket can hide one. A connection that has had 16 KiB waiting therefore counts as backed up, until its input has paused for two round trips.

- A later write to the same key or tag waits for that connection's write in flight.
- Once a later write has gone ahead, that connection's writes to the tag wait a few milliseconds for proof that its client is still there. The gateway reads on until the input pauses, or sends a byte of a reply and sees no reset.
  For that, while 4 MiB of a connection's input wait, the last byte of its replies waits for the next reply.
- If it finds a hang-up instead, those writes get `UNAVAILABLE`. So `cat commands | nc` can get errors for keys that others write at the same moment. `redis-cli --pipe` does not.

## The price

Each request of writes makes three system calls under one lock, and each write is counted by its tag. `BenchmarkGuardOfAWrite` gives 2.7 to 3.2 µs on a busy machine, where a lone `SET` cost the gateway about 140. A connection that hangs up while its goroutine is busy, as in `CS.CHANGES`, delays all writes for up to 20 ms.
A client that closes its sending half loses the retries through a failover.

## What the rules for stock clients cost

This compares `c8817e44` with a build that has the rules for [short timeouts](bugs/given-up-write-lands-later.md), [stops](bugs/planned-stop-doubles-a-pipeline.md) and [lost watches](lost-watches.md), among other fixes.
Five nodes, a gateway and `redis-benchmark -t set,get -n 50000 -r 10000 -d 200` shared four cores of a busy machine. The figures are the median and range of six alternating runs.

| Thousands a second | Before | After |
|---|---|---|
| `SET` on a node | 11.9 (9.8 to 13.3) | 10.8 (9.5 to 16.9) |
| `GET` on a node | 28.2 (23.5 to 31.3) | 24.9 (20.7 to 39.5) |
| `SET` through the gateway | 10.5 (8.8 to 13.7) | 9.9 (7.7 to 13.1) |
| `GET` through the gateway | 31.3 (27.6 to 34.2) | 30.1 (26.4 to 34.0) |

The medians are 4% to 12% lower, which is well within the spread. So these runs neither show a cost nor rule out one of that size. The rules add no system call to a command that is answered within 25 ms.

A quiet machine with 32 cores then gave these, in three alternating runs of 150,000 commands each. The later build is `6e41cafb`, which also has the fixes to budgets, hosts and proofs. They show no cost.

| Thousands a second | `c8817e44` | `6e41cafb` |
|---|---|---|
| `SET` on a node | 19.3 (18.5 to 19.7) | 19.4 (18.9 to 20.3) |
| `GET` on a node | 45.0 (44.4 to 46.0) | 45.1 (42.9 to 50.0) |
| `SET` through the gateway | 18.2 (18.0 to 18.4) | 19.7 (18.6 to 19.8) |
| `GET` through the gateway | 33.2 (32.7 to 35.9) | 34.3 (34.0 to 34.9) |
| `ZADD` on a node | 18.2 (18.0 to 18.7) | 18.2 (17.9 to 18.3) |
| `ZADD` through the gateway | 15.8 (14.7 to 16.2) | 15.4 (14.3 to 15.5) |
