# A second check of the fixes for losses and wrong answers

Each fix since `6e8a7280` was tried on real processes by a reader who had written none of them, in cases that its own tests lack. The machine was very busy, so only results and order count.

## What broke

| Fix | The new case | Result |
|---|---|---|
| Check-in | A swap that only a dead leader has logged | An epoch is given out twice. [Since fixed](bugs/logged-swap-outlives-its-rival.md). |
| Check-in | Two members restored from before the store grew | The same. [Fixed since](bugs/old-members-promise-only-each-other.md). |
| Input of TLS | The node is paused for 0.7 s while asyncio times out | 4 of 7 pipelines undid a later write. [Fixed](bugs/end-of-tls-is-no-hang-up.md) for 16 of 16 pipelines of up to 40 KB. Of 12 longer ones 4 still did, whose hang-up was [queued behind their input](../docs/libraries.md#what-libraries-do-to-any-redis). |
| Even draws | A scan removes all but one page in 100 | A quarter of the members were never drawn. [Fixed](even-draws.md), except for many pages of about ten. |
| Locked bucket | The ban comes before the conditions, and answers are lost | The archiver exited. [Fixed](bugs/locked-bucket-stops-the-archiver.md). |

## What held

| Fix | The new cases |
|---|---|
| One master | ioredis, node-redis and both clients of redis-py appended through three gateways or three nodes. Stops, a kill and drains of nodes lost, doubled and swapped none of 114,000 writes. When its own server stopped, only ioredis swapped some, as it did with a Valkey of one master. |
| Check-in | With three and five members, under writes and failovers: a restore during a replacement, from before one, and of a promoted learner, and kills of the learner, another member or all during a promotion. No write was lost, and none needed `cascade recover`. |
| One list of witnesses | Six rounds of two drains, a paused store, a cut primary and a rollback lost nothing. The timing was random, so they may have missed the swap between two layouts. |
| Lives | Many pauses of one machine, of up to 0.9 s each, or of two for 35 ms each, shortened none of 192 lives. Two of three members that had lost over 0.5 s did, which is [the stated limit](bugs/two-machines-paused-together.md). |
| Refused `SELECT` | ioredis with `db` reached no key through reconnections, idle time, RESP3 or automatic pipelines. A program that calls `select` itself and ignores the error is back in database 0 after a reconnection, since ioredis then sends none. |
| Versions | After one accepted loss and after two, no lost write's version matched a kept string or hash. |
| Advice | With every disk full and the primary killed, nothing named `--accept-loss`. |
| Import | Clocks that were fast, slow, or set and then set back kept every life within 3 s. A clock that stayed changed gave exit code 1. |
| KeyDB | A file that was built by hand had its sets, hashes and sorted sets with expiring members named. No KeyDB server was tried. |
| Damaged files | 69 cuts and flipped bits, in each file of a node, its note and a control member, caused no panic and no wrong read. |
| Alerts, `init`, `--erase-within` | Clusters that fail, vanish or have no label page, and one that vanishes stops paging after an hour. Empty, partial and mixed lists of hosts were refused, and so were short times. |

## Three tests that had failed or slowed

- **`TestARunningMemberServesNoDamagedValue`** showed a real gap. The ledger hears of a change after etcd can serve it, and trusted the key meanwhile. With the ledger delayed by 0.3 s, both cases failed. An answer now waits for the ledger.
- **`TestMatchesModel`** was wrong. A sweep deleted leftovers under a patch, which was rightly refused, since it may rely on them. The model now asks again, as a node does.
- **`TestAnEmptiedMemberAtAnothersOldAddressExpelsNobodyElse`** is not slowed by the check-in, which was our wrong guess. It took 20 to 29 s in seven runs before that change. The extra 7 s come when a joiner's first entry reaches it inside the leader's snapshot, and etcd waits out its timeout for the answer. The longest single wait is about 15 s.

## Tests that the fixes had changed

The checker of histories let a write show its old and its new version by turns after an accepted loss. It now demands one in each generation.
The other changed tests are as strict as before, or follow a changed rule. The tests that went with the owners of shards checked nothing of standalone clients that no other test does.
