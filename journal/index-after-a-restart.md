# The index of request ids after a power loss

**Problem.** A new primary takes no write until it has indexed three minutes of request ids (W2). In the simulator, with 0.15 cores to spare, the last of 86 shards took writes after about 31 s, and reads were back after 10.

**The real price.** 756,000 ids of 2,000 clients, which is three minutes at 4,200 writes/s, took 0.36 to 0.40 µs each from the page cache. Half of that is reading the state.
So it is 0.3 s of one core. The simulator charges 1 µs, which was left as it is.

The table gives the seconds from the power loss under seeds 1 to 4. A dash means not within 40 s.

| Option | Until 99% of shards take writes | Until 99% of copies serve for good |
|---|---|---|
| Before | 32, 36, 33, 29 | 11, 12, 9, 11 |
| Read while the recovery waits, with half of the node's time | 29, 31, 19, 39 | 13, 12, 14, – |
| The same with a quarter, and up to six pages a step once writes wait | 19, 21, 17, 16 | 18, –, 17, 16 |
| The same with a quarter, and one page a step | 30, 34, 28, 20 | 10, 11, 10, 18 |

The last row is what runs. It was measured after copies had begun to rest, so its small gain may not be its own. Six pages a step only moved the wait from writes to reads, and had the primary deposed under one seed.
The machine has no time for this work whenever it is done, so no schedule solves it.

**What would.** Nearly all writes have new ids, and need only a proof of that.

| Option, not built | Cost |
|---|---|
| A member saves each client's highest count, with the positions that this covers. A higher count is new. | A new file in the folder. Ids that callers choose would still wait. |
| A write tells when its call began. One that began after the node's start cannot be in the old part. | A new field, which every hop must translate to its clock, and on which applying once would rest. |
