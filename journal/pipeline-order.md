# The order of a pipeline across shards

## The problem

Redis runs a connection's commands in order, and programs rely on it: write a value, and then a pointer to it. We kept
that only for up to eight commands ([operations.md](operations.md)), and ran the shards of a longer pipeline side by side.
`TestPipelinesKeepTheirOrderUnderFaults` shows how wrong that was. With the old code, all six of its cases fail, the one
without any fault too, most of them within the first 15 writes. A default must be right, so the question was only the price.

## Can the order be had without a commit for each change of shard?

A group's shards usually share one primary and one sync set, so it looked as if they could.

| Design | Why not |
|---|---|
| The primary logs a chain over several shards in one step, and commits it in order | A takeover is for one shard, and keeps that member's whole log (S7). Say only one secondary got the chain. It takes over shard B, the other takes over shard A, and B's entries commit while A's are gone. A handover does it without any lost frame: the old primary has lost A and does not know yet. |
| The same, with proofs held back until the chain commits, and a lost part refused and never retried | Every write that takes effect then does so in order. But a handover would fail requests, and if the Redis node dies too, the client is told nothing and a pointer has outlived its value. |
| An entry names its predecessor in another shard, and a new primary drops it if that one is lost | It must wait until the other shard has decided, and that shard may be waiting for it. S7 would have to cut tails, and one shard's outage would stop another's proofs. |
| Intents in every shard, and a decision in one | Safe, and about three commits for any number of writes. But it is two-phase commit: a healthy shard can prove nothing while the deciding one is down, so its followers refuse reads after 5 s. Pipelines would also exclude each other. |
| The whole pipeline is first logged in one shard, and its writes then run side by side | Two commits for any number of writes. But somebody must finish it after a crash, perhaps over newer writes, and meanwhile readers see a later write before an earlier one. |
| The next write starts once every member has received the last, before it is synced | A member that takes over then has it, but after a power loss two shards may recover from different disks. It can save only the fsync: see the last row below. |
| One log for a sync set | It would make the order free, and give up the shard as the unit of failover and of moves. |
| The primary runs the chain, and starts each part when the last has committed | Safe, but it saves only the hop to the primary. See the third row below. |

None was built. The first two fail for a general reason. If shards recover independently, then of two entries that are in
flight in different shards, either may survive alone. So the later may not be logged before the earlier is safe, and
writes that alternate between shards need a commit each. Only recovery that looks across shards avoids that.

## What was built, and its price

`redis-cli --pipe` with random keys and 100-byte values, through a follower of five nodes with 16 shards. Three runs each on
18 otherwise idle vCPUs of an EPYC VM. "Busy" adds `cascade bench --writes 4200 --reads 0`.

| Writes/s | Idle | Busy |
|---|---|---|
| Side by side, as before | 220,000, 309,000, 325,000 | 258,000, 230,000, 264,000 |
| In order (`a308f33`) | 1,782, 1,842, 1,956 | 312, 313, 312 |
| In order, handed to the primary's core with no hop (a throwaway patch, also urgent) | 2,453, 2,424, 2,400 | 2,252, 2,212, 2,244 |
| **In order, and urgent** (`c5a54a6`) | 1,949, 1,926, 2,038 | 1,819, 1,819, 1,867 |
| With `CS.ORDER SHARD` | 284,000, 359,000, 305,000 | 257,000, 277,000, 253,000 |
| In order, with the data in memory, so that an fsync is free (`d20d8cf`, on a shared machine that gave 1,847, 1,791 and 1,871 on disk) | 3,054, 3,345, 3,621 | |

On a busy primary each write waited out the [gathering](gathering.md) of 3 ms. A write with more of its pipeline behind
it now ends the gathering. The group's batches are smaller for as long as such a pipeline runs; that cost was not measured.
The third row bounds what a chain on the primary could add: a quarter, and only where shards share a primary.
The last row bounds any design that hides the fsync, at under twice the rate. The rest is four hops between processes.

So one connection's unrelated writes are 150 times slower than they were. A bulk load can say that it does not care, with
`CS.ORDER SHARD`, or use `cascade import`. Many connections [share their commits](overload.md#a-crowd-of-ordered-pipelines).

## What else was out of order

- **Linearizable reads.** The commands of a batch shared one time of arrival. The second of two `MAXAGE 0` reads could then
  use a proof from before the first had ended. Its age now counts from its turn.
- **Reads that wait or are forwarded** ran side by side. They still do, and are then checked in order: an answer stands
  if the session asks for no later position by then, and is otherwise read again. Running them in turn would cost a round trip
  each on a large cluster, where a node holds few of the shards.
- **A write that ends `UNKNOWN`** could land after later writes to other shards. Fencing it first is exact, but needs its
  shard, so one dead shard would spoil a pooled connection for all others. A node cannot see whether a command was sent
  before the error was read. It takes a client for done once that has sent nothing for 100 ms while the error is held back.

A slow pipeline also sends its replies as it goes, and a node that is stopping refuses the writes that it has no time for.

## One fence

Each kind of failure once had its own reach: a refusal held back its shard to the end of the read buffer, `UNKNOWN` held back all shards, and a contended key or a shed write nothing.
Testers found a hole behind each. Now any write that is refused, shed or unknown raises one fence, over the connection or over its shard, which covers the commands that start before some byte of the input.

| Where the fence ends | Why, or why not |
|---|---|
| With the read buffer | It depends on the buffer's size, which starts at 4 KiB. |
| When the client falls silent | A connection that a whole program shares never does, and would never write again. |
| At the last byte that the node has read | The kernel may hold megabytes more, which the client sent long before. |
| **At the last byte after a drain** | The node takes in the input until the client pauses for 100 ms, or has been waited for 300 ms, and only then sends the error. If the backlog fills first, the fence stays open until a later drain ends. |

The manual had promised both that other shards go on after `UNAVAILABLE`, and that a broken connection leaves no hole. A node cannot know whether its error will be read, so the first promise had to go.
`CS.ORDER SHARD` still has it.
