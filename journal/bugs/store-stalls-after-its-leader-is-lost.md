# The control store stalls when its leader is lost beside a starved member

Status: open.

**Found** [at full size](../full-size.md#the-run). A cut took eu-west, which probably had the leader. No swap landed for 7.8 s, and 16 groups took no write for 8 to 17 s. The host of another member was taking 40 to 60% of its time.

**Cause.** It is not established. [The logs](../open-questions-at-full-size.md) cannot tell a slow election from a starved new leader. A swap must pass a roll call and a commit within short timeouts, and nothing moves the lead away from a member that is only slow.

**Test.** `TestASwapOutlastsALostLeaderBesideAStarvedMember` stops the leader of three members, and lets another apply its entries only now and then. No swap at that member is then answered for 6 s, so the test is expected to fail. It models the likely cause, and is no replay of that run.
