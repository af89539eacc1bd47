# Three nodes were told of a way out that was refused

Status: fixed as to the advice. [The wait itself](power-loss-waits-for-a-dead-follower.md) is open.

**Found by** the tester of the protocol's fixes, on real processes.

**How it showed.** One node of three was dead when the power failed. The shard waited for it, and its status named `cascade remove`, which refuses to leave two hosts.

**Cause.** The advice was written for larger groups.

**Fix.** The status and the manual name `cascade recover --members-stopped --accept-loss` for this case. That waives the wait, and the members then recover by themselves, with no promotion.

`--members-stopped` alone does not waive it. That flag says only that the silent node is stopped, and its disk may still hold confirmed writes that restored members lack.

**Cost.** None.

**Test.** `TestS10ThreeHostsAreToldAWayOutThatIsOpenToThem`.
