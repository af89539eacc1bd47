# A follower refuses its first quick Redis read if the members have just fallen silent

Status: open.

**Found by** the tester of client libraries, as a lead, and shown in the simulator.

**How it shows.** All three members are paused. Half a second later a follower serves a Go client, but gives `STALE` to a `READONLY` read, although its copy is under 5 s old.

**Cause.** Such a read needs [another host's word on the time](k13-stopped-clock-reads.md), and a host can speak only for proofs from after its first answer. A node keeps in touch with its neighbours only for a minute after such a read. Otherwise it may have timed itself by the members alone.

**What is left.** Every node could always ping four neighbours slowly, so that one is no member. That has not been tried.

**Test.** `TestR6AFollowersFirstQuickReadIsServedWhileTheMembersAreSilent` is expected to fail.
