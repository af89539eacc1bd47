# On three hosts, a write is confirmed on two disks while one host is down

Status: a limit that [no store survives](../../docs/guarantees.md#what-no-store-survives).

**Found by** the tester of the known bugs.

**How it showed.** One of three nodes was stopped, and a write was confirmed. The other two folders were then emptied. The shard waited, and after `cascade recover --accept-loss` the key had its old value.

**Cause.** A shard [needs three disks only once four hosts have served it](../hosts-that-count.md).

**Why it stays.** While one host of three is down, only two disks exist. A write is then either refused for as long as that lasts, which breaks the 10 s of a failover, or confirmed on those two. No fix keeps both promises.
`cascade status` now warns for as long as a shard confirms on two disks. A fourth host ends it, once all four have served the shard together. One that only replaces a dead host does not, although release `c8817e44` counted the dead one until it was removed.

**Test.** `TestThreeHostsConfirmNoWriteOnTwoDisks` in `internal/lab/sim` is expected to fail. `TestStatusSaysWhileWritesAreConfirmedOnTwoDisks` in `internal/cluster/survey` checks the warning.
