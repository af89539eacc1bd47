# Commands that block

## The problem

`BRPOP` must outlive a failover, pop each value once, and cost nothing while it waits. Thousands of workers may wait on one key, through many gateways.

## Options

Only the last was built.

| Design | Why not |
|---|---|
| The primary keeps the waiters, and pops for one within the push's entry | It saves a commit for each job, and is fair between servers. But the waiters must be rebuilt after each takeover, and the primary cannot see a client hang up, so it pops for the dead. |
| Each waiter polls | An idle worker costs a round of the sync set for each poll, or else it is slow. |
| Each waiter follows the log with `Trace` | One push wakes every waiter, and each sends a pop. |
| **Each server listens for its waiters' keys, and calls as many as there are values** | Chosen |

The engine runs `BLPOP` as Redis does in a transaction. A null reply has no effects, so it is not logged, and it names the position that it has read. All else is in the client's server, and nothing there needs to be durable.

## How a server learns of a change

`ListenKeys` is `Listen` with keys for channels, so the hub of notifications serves unchanged: one open request for each shard, at any copy, resumed by position. The news of a key is its type and size.
With the size, a push of 5 calls 5 waiters at once. With only "it has changed", each pop would have to call the next, and a burst would drain at one value for each commit.

A key has values if its news is later than the last position at which a try found it empty. That one comparison covers the races: a push between the try and the subscription, news that comes before the try's reply, and news that is already out of date.

Four details were easy to get wrong.

- A gateway merges the writes of many clients into one entry. A try can find the key empty, and another client's push follow it at the same position. So a logged try proves only the position before its own.
- After a pop the room lowers its count, so that it does not call another waiter for the same value. But a waiter with two keys may have popped from the other, and then no news corrects the count. It lowers it only for a waiter with one key.
- Waiters that are called together try side by side, in any order. A `BLMPOP` with a `COUNT` could so take all, and leave an older waiter blocked. It is now called beside others only if there is enough for all. A strict order of values would cost a commit for each waiter.
- If no subscription can be made, one waiter for each key tries once a second. So a server with no memory for subscriptions is slow, and not stuck.

## A client that leaves

A blocked connection waits in a read, so it meets a hang-up at once, and it asks the kernel again before each try. That leaves the time of one commit. [Pushing such a value back](popped-values.md) was tried, and brought deleted data back.

## Checks

`cascade verify` runs two queues through every fault. On one, consumers use `BLMOVE`, so the second list shows every pop in order, and no loss can hide behind a call without a reply.
