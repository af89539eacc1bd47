# `Head` failed if the key that it reads held a collection

Status: fixed.

**Found by** the tester of clients.

**How it showed.** With hashes under keys of two bytes, `Head` gave `ErrWrongType` on every shard.

**Cause.** It read one fixed key of the shard with `Get`, although it needs only the position. The other readers of that key already ignored its type.

**Fix.** It reads the key's type.

**Cost.** None.

**Test.** `TestCluster/Straight/ReadRule`.
