# A second source for every follower

## Problem

A follower had one parent. When that parent's machine paused, the fault had to be noticed and blamed, and a new feed opened, before anything
flowed again. On separate machines at `99a3844`, a paused head gave a lag p99 of 0.9 s, and a paused secondary 1.4 to 1.6 s. A head that was
120 ms slow was never left, since its proofs still came. Shorter timeouts had passed one run in four.

A committed entry may be taken from anyone, and twice. So a second source needs no new safety rule, and the question is only what it costs.
The limits were half more bytes between regions, and a tenth more follower CPU.

## Options

| Design | Commit | How it works |
|---|---|---|
| One parent | Before `2c192e4` | |
| **Standby** | `2c192e4` | A second source sends its positions every 25 ms. If the parent is 25 ms behind them, the follower takes the stream from both. |
| Two heads | `b1f8f56` | As the standby, but each region's second rank always takes the stream from the primary too. |
| Two live paths | `aeaf3be` | As two heads, and every other follower always takes the stream from both of its sources. |

## Measurement

**None of these figures is from separate machines**, since none could be had. Lag and traffic come from the simulator, which has no
packet loss here, no handshakes, no copies on long links and no shortage of CPU.

    go test ./internal/lab/sim -run '^$' -bench OneMachinesFault -benchtime 1x

It runs 63 nodes on 24 machines in six regions, with two shards and 625 KB/s of writes, and one seed. The fault hits a whole machine.
Cells give the p99 and the worst excess lag in ms, over the fault's first 8 s, for one region's followers on the other machines.
The near region is 70 ms from the primary, and the far one 215 ms.

| Fault | Region | Target p99 | One parent | Standby | Two heads | Two live paths |
|---|---|---|---|---|---|---|
| None | Near | 15 | 2, 2 | 2, 2 | 2, 2 | 2, 2 |
| The head pauses | Near | 100 | 287, 368 | 26, 111 | 2, 4 | 2, 2 |
| | Far | 100 | 448, 524 | 86, 177 | 3, 4 | 3, 4 |
| The head sends 120 ms late | Near | 100 | 122, 122 | 24, 98 | 2, 4 | 2, 2 |
| | Far | 100 | 124, 124 | 99, 123 | 3, 3 | 3, 3 |
| Each node there may send 2 MB/s | Near | 100 | 1,228, 1,286 | 64, 134 | 2, 29 | 2, 2 |
| | Far | 100 | 1,914, 2,063 | **153**, 217 | 3, 6 | 3, 39 |
| The near secondary pauses | Near | 150 | 218, 811 | 65, 229 | 5, 243 | 2, 223 |
| | Far | 150 | 219, 816 | 56, 226 | 12, 239 | 11, 217 |
| The primary pauses | Near | 150 | 61, 62 | 2, 4 | 2, 2 | 2, 2 |
| | Far | 150 | 12, 48 | 3, 11 | 3, 11 | 3, 11 |

| Cost with no fault | One parent | Standby | Two heads | Two live paths |
|---|---|---|---|---|
| Bytes into a region, over the bytes committed | 1.007 | 1.010 | 2.013 | 2.013 |
| Frames a second, in the whole group | 9,958 | 12,237 | 12,907 | 17,662 |
| Followers' cores, two runs | 1.57, 1.57 | 1.73, 1.71 | Not run | 1.94, 1.87 |

The cores are those of real processes: 30 nodes and 86 shards in six emulated regions, with 4,200 writes and 20,000 reads a second for 15 s.
The three builds ran at once on a shared 32-vCPU VM that was far overloaded, so their lag meant nothing. Reads are most of a follower's
work at the slice's rates, where the standby's share should be smaller. With 86 shards, positions also cost more bytes than with two.

On the same machine, `cascade bench --nodes 15 --shards 16 --keys 5000 --writes 1000 --reads 5000 --faults 2` gave a worst lag of 107 and 83 ms
for `--fault stall-head --fault-hold 5s`, and 83 and 77 ms for `--fault slow-parent`. A slow parent's children get a second or so of the stream twice.
That was 1.11 times a healthy follower's bytes over the usual 10 s, and 1.22 times over 5 s.

## Choice

The standby. It is the only one within the limit on bytes, and it meets every target in the simulator but one. Its weakness is plain: the pull takes a
round trip, so in the farthest region a head's fault still shows for about 200 ms. Two heads remove that for twice the bytes. They would be the better
design if long links stopped sending each frame twice, and they are a dozen lines on top of the standby. Two live paths gain little more, for a fifth more CPU.
Both were removed in `daea746`.

A head's standby is the far secondary, and not the primary. Positions for every region would load the busiest machine, and the detour of 58 ms is within the target.

## One rule of repair

With lag covered, repair no longer has to be quick. A node's copies that have the same possible parents now share one *route*, which chooses for them.
A copy that some parent refuses has a shorter list, and so a route of its own. That replaced the code by which 86 separate choices followed each other's example.

A route leaves a parent that is gone, or that another source stays ahead of for a second. It stays while its copies move through their logs faster than time
passes, which needs no other node's positions. The tree's files of timings went from 32 durations to 20.

One stale copy probes for all. With 24 nodes and 16 shards, 4 s without a primary took 37,840 probes before, and takes 1,248.

## What failed

- **The standby beside the old rules.** Each undid the other's moves on slow links. The old rules judged a parent by the copy's newest proof, which the standby now keeps fresh.
  A route judges by what the parent itself delivered.
- **Counting a parent as late from its first lapse to its last.** A secondary with a narrow uplink lapses now and then while it sends a backlog, and lost
  another region's head in four seeds of twelve. Lateness must now be unbroken.
- **Calling a parent silent by pings alone.** Behind a queue, its answers were late while its feed still came. Its child took the backlog to the other secondary, which was then evicted as slow.
- **A wrong guess about a story that failed one seed in five.** A write just after a failover took an extra round trip, and I blamed a recruit's read of the control store.
  In fact the tree brought the recruit its new config just ahead of the primary's last entries of the old epoch, which it then refused. A recruit now takes that config
  from its primary (`80eb8fa`). One seed in forty still fails.

## Still open

- Everything on separate machines, and above all the tail under real loss. A loss within a region is now bridged, but one on a long link costs a round trip either way.
- Recruits are chosen without regard to the heads' machines, so after an eviction a member may share one with a head.
- A node of `99a3844` is no standby and has none. An upgraded follower that is left without one takes a few seconds to leave a parent that answers pings and forwards nothing.
