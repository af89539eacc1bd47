# Clocks that stop, and writes that arrive late

## Problem

Two faults were reproduced at `99a3844`.

- A first attempt that the network held for 160 s landed after its retry. The shard had forgotten its id, so it overwrote a newer write.
  A killed import's writes beat its rerun in the same way.
- A hypervisor's pause stops even `CLOCK_BOOTTIME`. A woken follower gave values 10 s old, also at age 0.

Reading F2 showed that the second has two sides. A woken node counts forward from a ping that it sent before the pause. The proofs in its
sockets then seem to come from its future, and were capped to "now", which passes at age 0. And a child whose own clock never
stopped counts backward from a ping that its woken parent has just answered, so the parent's old proof looks new.

## Late writes

| Option | Drawback |
|---|---|
| Remember ids for longer | No length is enough, and memory grows with it. |
| A deadline by the wall clock | One wrong clock refuses every write, or none. |
| A rerun fences earlier imports | The fence must reach every node that may become primary or may forward. |
| A deadline on the receiving node's clock | The client needs a reading of that clock. |

We chose the last. The reading comes in the greeting, so it costs no round trip, and again every 10 s. A deadline is about 10 bytes a write.
It is the call's own deadline. A shorter, fixed life for each attempt would have refused writes that merely queue on a slow link.
An import does need a short one, since its rerun must wait that long: 3 s. Batches that miss it go again four at a time.

## Stopped clocks

| Option | Drawback |
|---|---|
| Notice the pause from a peer's clock | A node that wakes cut off hears no peer. We kept it as F5, since it is all that helps Redis clients. |
| Date every proof by the last ping before it, and count nothing | Pings are 250 ms apart, so each hop adds up to that much age. Repair, which reacts to 250 ms, would misfire. |
| Step the node's clock forward by what it lost | One peer with a wrong clock then moves the others'. |
| An anchor from the order of messages, and time counted only forward from it | A second time in each proof, and a proof from before the first ping is of no use. |

We chose the last, and built only that and the first. The ages are as tight as before, because the forward count makes up for an old anchor. The old
estimate stays for repair, which must compare the offers of nodes that it has only just pinged.

A stopped clock can only count too little. So the client's "at most this long has passed since your reading" and the proof's "at least this
long had passed since my anchor" can be compared, provided that the anchor is not before the reading. The price is that a new connection has only a new
reading, and its first read waits for a round. A client cannot tell a node that has just woken from one that never slept, so we accepted that.

An early round used to send a ping with its request. The answer to the ping and the proof take different lanes, and an anchor needs them in order. The
request is now echoed in the proof's own frame, which also saves a frame on each hop.

A wrong guess: we first asked for an early round whenever a proof could not be dated. That sent a round from every node at every start. It was not
needed, since a read that finds no date asks for one itself.

## The cost of reads at age 0

Seven nodes, 86 shards, fanout 2. Closed-loop readers asked the four followers for random keys, for 3 s a row. Each cell has two runs, on a
32-vCPU machine with a load average near 70, so the rates say little and the CPU times more.

| Readers | CPU of all nodes for a read, `99a3844` | With anchors | The primary's share of a core, `99a3844` | With anchors |
|---|---|---|---|---|
| 1 | 1,913 and 2,025 µs | 1,191 and 1,965 µs | 31 and 26% | 23 and 26% |
| 16 | 532 and 616 µs | 439 and 471 µs | 45 and 51% | 30 and 47% |
| 256 | 113 and 126 µs | 124 and 121 µs | 21 and 42% | 26 and 66% |
| 4,096 | 44 and 44 µs | 50 and 48 µs | 17 and 28% | 21 and 48% |

The first row is mostly the idle cluster's own work. The primary's load does not grow with the readers, because a shard has one request in flight on
each link. With 4,096 readers the followers served 70,000 and 147,000 reads/s, against 60,000 and 100,000.

## Clients that tell no time

We first left two cases, on the ground that every clock which could tell had stopped. That was wrong, since other machines' clocks run. See
[Redis reads](bugs/k13-stopped-clock-reads.md) and [a paused writer](bugs/k9-paused-writer-repeats.md).
