# Checking long histories from outside

## The problem

A 30-minute run gives tens of millions of operations, from machines whose clocks differ and step. Most reads
may lawfully be stale, so linearizability alone says little about them. Some writes end with no known outcome.

## Options

Measured on a shared 32-vCPU AMD EPYC machine, one run each, on histories of a correct model store
(`lawful` in `internal/lab/verify/check/model_test.go`). Spread is how far a call reaches to either side of the
moment at which it takes effect.

**Porcupine on each whole key, from values and times alone.** The hottest key of a 100,000-operation history
has 1,721 writes and age-0 reads. This was a throwaway test around today's model, and was not committed.

| Spread | Time for that one key |
|---|---|
| 2 ms | 4 ms |
| 50 ms | 2.9 s |
| 150 ms | undecided after 10 s |

Long links and failovers both produce the last row. The search also copies a bit for each operation at every
step (`checkSingle` in its source), so its memory is quadratic in a key's history.

**Positions first, Porcupine second.** Every reply names a position, so a key's writes can be sorted, and each
read compared with the one state that it may show. Real-time order and staleness are one binary search in the
list of positions known by each time. Porcupine then gets windows of 128 operations. It first ignores positions,
for 50,000 steps, and after that only confirms their order. `BenchmarkCheck`, all rules, `-cpu 8`:

| Operations | Spread | Time | Peak memory |
|---|---|---|---|
| 1 million | 2 ms | 1.8 s | not measured |
| 1 million | 150 ms | 7.6 s | not measured |
| 20 million | 2 ms | 30 s | 8.0 GiB, the generated history included |

Chosen: the second. A wrong position cannot hide a wrong answer, since the positions must themselves fit every
value and every time. Files are checked one after another, so memory follows the largest.

## Unknown outcomes

Repeating each write until it settles makes a history easy to check, but hides the case that matters most: a
write that is seen and then discarded. So a quarter of the shared tags, the write-once keys and plain `SET`
leave such writes unknown. A version in any later read reveals the write's position. One that is never placed
may explain one change of its key, and no more. Other tags have no such writes, so nothing is excused there.

Faults alone give few repeats. So 4% of writes get a first timeout of under 3 ms, and 3% are repeated after a
success.

## Clocks

Estimating offsets between recorders would put an error bar on every claim about time. Instead each recorder has
its own keys and clock. It loses little: any position in any reply shows that the shard had committed that far,
whoever wrote it, so a recorder's reads are still held to other recorders' writes.

For the same reason the sweep cannot stop a shard at one position. It reads a tag at age 0, then each copy, then
at age 0 again. If the two ends agree, the tag was the same at every position between them.

## Wrong guesses

- **Cuts of at most 7 s were enough.** They could never break a 10 s promise. A run passed with a gap of 6.2 s, and
  a rerun with `--max-gap 3s` showed gaps that ended only with the cut: a member that nobody could hear, but that
  still reached the control store, kept taking its shards back. Cuts now last until a write succeeds, and
  `muted-primary` sets up that case.
- **A cut-off primary answers no write.** Its RESP port forwards as a client does, which cuts between nodes spare.
  The scenario now requires that such a write is on every copy beyond the cut.
- **A pause after each repair lets the load recover.** It overlapped the cluster's recovery, so repeated `kill-all`
  left under half of the operations answered. The pause now begins once the cluster is whole.

## A lost write that was an expiry

`unconfirmed-one`, seed 120, once failed with "the key held 9664 and now holds nil", while every check of the history
passed. The history showed that the stranded write had a lifetime of 300 ms. One ledger key in 16 had been made to
expire, and scenarios draw their keys from the same ledger. Only the ledger's own writer sets a lifetime now. The
scenario's assertions, seed and timing are unchanged.

## Commands that name no position

A plain `SET` and an `EXEC` say only that they worked. Left at no position, each would excuse one change of its key, as a
write of unknown outcome does, and a lost one would pass. So each also writes a key that nothing else does. The sweep's
version of that key places the whole transaction, and its absence shows that it never applied. The existing replay then
judges `WATCH` as a condition, with no rule of its own. A backup is likewise one long read at the manifest's position.

Order across shards has no position at all. So an observer races each pipeline: whenever it finds one key, it reads an earlier one.

Accepting a loss would end the checks, since any write may then be missing. `members-loss` therefore stalls the members'
disks first. Nothing more commits, the followers get the rest, and the record must be flawless across the generations.

Each break below was made once, in a build that was not kept, and run for 5 to 15 s.

| Break | Failed |
|---|---|
| Pipelines keep order only within a shard | `pipelines`, 229 times |
| `EXEC` ignores `WATCH`; reads inside `MULTI` are not checked | `linearizable`, over 100 times each |
| The manifest states an earlier position; a donor may be behind | `backups`, over 100 times each |
| `restore` drops expiry times | `assertions` |
| Nobody need vouch for a restarted store | `exact-reads`, `fresh`, `linearizable`, and one epoch with two configs |
| A rebuilt store starts at epoch 1 | `recover` itself refused, so `assertions` and `write-gaps` |
| A new control member never votes | `assertions`, in both scenarios |
| An accepted loss keeps the generation | `assertions` |

The simulator's `TestForgetting` caught five of six breaks within 2,000 seeds each: no vouching, no wait for vouchers, no
seal, trusting two blind holders, and trusting an old proof. It missed a rebuild that keeps any running primary's members, which
only `derive_test.go` covers. The missing seal showed only once the store was made to restart just after a swap, with the reply late.

## Stale members that nobody can correct

`wipe` and `old-folder` spoil one node, and `lone-survivor` brings the intact member back first. In all three, somebody who knows
more is there to correct a stale node, so none tested that a node distrusts its own folder. A build in which every disk counts as
verified (S9) passed `lone-survivor`. `stale-members` cuts the followers off before it copies the folders, and keeps the intact member
away. The same build failed it within 4 s, with a lost write, and then positions that were given out twice.

## Gaps of one client

A shard confirms writes as long as any client gets through, so its gaps hid the clients that never found the new primary. The sessions of the mixed load cannot show those, since they move between
Go clients, and their reads help to find the way. So four more clients only write, each with one timeout.

At first a fault ended as soon as one write had succeeded. A repair could then rescue a lost client within the 10 s, and one client's gaps from two faults joined into 7.6 s. Faults, and the rests
between them, now wait for these clients.

The client that waits 200 ms sees no answer where a healthy write takes longer, as between far regions. Its writes therefore count once a read has shown them.
In over 100 runs of the scenarios, most with two clusters on two processors, the longest gap was 6.8 s, apart from the wait of `lone-survivor`.
These clients do not cover reads or Redis connections.

## Stock clients on the last release

A trial build ran the scenario `stock-clients` with the servers of `c8817e44`. It failed on writes that were given up at a gateway and on their way, a drain between two writes, a lost watch, a pipeline that a stop cut, and a gateway's read of its Go client's write. Today's servers passed. [The pool](bugs/pool-over-gateways-misses-own-writes.md) needs a secure cluster, and has its own figures.
