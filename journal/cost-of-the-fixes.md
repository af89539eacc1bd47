# What the fixes since `c8817e44` cost the slice

**The slice takes about as much processor time as before.** The members take about 6% more at the median, and no other difference stands out from the noise.

`cascade bench --slice --duration 15s` ran alternately on the two builds, three times each, alone on a 32-vCPU EPYC VM. Every answer was right.

| | `c8817e44` | `63bc863b` |
|---|---|---|
| Servers' cores | 12.33, 12.02, 12.13 | 12.11, 12.16, 13.40 |
| Of those, the members' | 2.04, 2.16, 2.21 | 2.26, 2.30, 2.32 |
| Write p50, ms | 4.45, 2.39, 2.23 | 2.09, 2.19, 2.38 |
| Write p99, ms | 17.3, 101, 9.13 | 5.07, 7.08, 7.10 |
| Read p99, ms | 4.77, 1.97, 1.93 | 1.89, 1.95, 2.04 |
| Lag p99, ms | 4.32, 5.30, 2.10 | 2.15, 2.23, 2.28 |
| Runs that held the load | 1 | 3 |

The better tails are no gain of the fixes. The host kept the VM's processors waiting for 129 s in the first old run, and the second had one stall of 0.2 s.
An earlier comparison with `62e3bf9c` leaned the other way. The servers took 11.11, 11.69 and 11.75 cores on the old build, and 11.17, 12.48 and 12.57 on the new. Write p99 was 12.5, 15.1 and 4.86 ms, against 34.0, 8.00 and 6.76.

Two more comparisons timed `a409598e`, which has the last fixes. The second was made because the new build held the load in no run of the first.

| | `c8817e44` | `a409598e` |
|---|---|---|
| First: servers' cores | 12.46, 11.89, 11.77 | 12.37, 12.68, 12.32 |
| First: write p99, ms | 7.18, 137, 5.34 | 29.9, 242, 24.7 |
| Second: servers' cores | 12.49, 12.90, 11.04, 11.04, 10.96 | 12.17, 11.81, 11.15, 12.04, 11.44 |
| Second: write p99, ms | 8.56, 11.9, 14.5, 9.10, 194 | 5.63, 5.08, 15.4, 5.38, 14.6 |
| Runs that held the load, of eight | 4 | 3 |

The median of the eight runs is 11.8 cores on the old build, and 12.1 on the new.

The slice uses the Go client. [Postmarks](postmarks.md) has the cost for Redis clients. The larger cost is in availability: several fixes make a shard wait where it used to go on, and each such wait is among the [known issues](../docs/known-issues.md).
