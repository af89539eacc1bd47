# One failover for each sync set

**Problem.** On 24 machines at 75% of their processors, a group of 63 nodes and 86 shards had not recovered 100 s after a power loss.
Its one sync set had split into about 15. The simulator charged no processor time, so it could not show that.

## Prices

Eight real nodes ran on four vCPUs of a busy EPYC machine, for 5 s at each load. The table has milliseconds of processor time a second.

| Load | Primary | Secondary | Leaf | What the leaf read each second |
|---|---|---|---|---|
| 1 shard, idle | 23 | 18 | 15 | 25 frames |
| 86 shards, idle | 21 | 19 | 12 | 25 frames, 1,300 messages |
| 4,096 shards, idle | 510 | 240 | 150 | 23 frames, 55,000 messages |
| 1 shard, 4,200 writes/s | 277 | 210 | 48 | 243 frames, 4,200 entries |
| 86 shards, 4,200 writes/s | 333 | 230 | 48 | 318 frames, 4,200 entries |

The idle rows give about 1 µs for a message and for a follower's tick, 2 µs for a secondary's tick and 4 µs for a primary's. The leaf's loaded rows agree with
45 µs a frame and 6 µs an entry. What is left of a secondary's gives 300 to 500 µs for an fsync with its step. The prices of a write, a receipt and a record in the control store are estimates.
`internal/lab/sim/machine.go` charges these. It prices a kind of work, so it cannot see that one call of the protocol takes longer than another.
