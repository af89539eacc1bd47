# A change that was given up held the next failover

Status: fixed.

The random mixture of faults found it. A short cut made a primary invite a joiner, and then healed. Seconds later two control members were killed, and the primary too.
When the members were back, its shards waited for it.

The invitation had left an intent, which said for 10 s that the primary might have won a swap that the store forgot. It had sent none.

A proposer that has sent no swap now withdraws its intent when the change ends, and must find its witnesses anew before it sends one. That needs no control store.
A primary whose members all acknowledge saves no intent until it proposes. Witnesses remember a withdrawal only while they run, so the swap after 10 s is still needed to clear their disks.

It costs two kinds of message in wire version 3. Replacing a slow member, or moving a seat, takes one more round trip and fsync among the members.
[A swap that was sent](k22-proposer-dies-before-its-swap.md) cannot be withdrawn.

`TestS10AChangeThatWasGivenUpHoldsNoTakeover` and `TestS10ASuspicionThatHasPassedHoldsNoEviction` show it. `TestS10ASwapOfUnknownOutcomeIsNotWithdrawn` guards the limit.
