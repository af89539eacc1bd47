# A node's budgets add up to more than its memory

Status: open.

**Found by** a review of the code. Each part of a node has a budget of its own, and at 256 MiB they add up to about three times the setting.

**How it shows.** With TLS and a full row cache, a thousand puts of 1 MiB at once take nodes of 256 MiB to between 0.98 and 1.09 times the setting. A container with no margin would kill them.

**Cause.** [The collector's limit](../the-collectors-limit.md) is only a backstop. A follower cannot refuse what its parent sends, and crypto/tls keeps about 25 KiB for each connection that is in the middle of a frame.

**The fix that is left.** Give the process one account, which is charged before a client's bytes are allocated and until their last copy is freed. Replication keeps a reserve, and the present budgets become caps on the account.

**Test.** `TestABurstOfLargePutsStaysWithinMemory`, with TLS. It still fails above 1.25.
