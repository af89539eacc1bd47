# An idle cluster shed linearizable reads in far regions

Status: fixed.

The tester of clients sent 100 reads at age 0 at once, once a second, in six regions with no fault. A quarter got `OVERLOADED`, and so did plain `GET`s that a node forwarded.

A client sheds when every answer takes 100 ms more than its trips. For a read it counted only the trip to the follower, and not the round for which a small age waits. It now allows such a read two rounds.

A real queue of those reads is noticed that much later.

`TestAFarSecondaryIsNoQueue` shows it.
