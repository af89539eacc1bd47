# A primary that woke from a pause shortened lives

Status: fixed.

The manual admitted this, and the tester of its admissions showed it. After a pause of 6 s, keys with 5 s to live were gone in 0.15 s. A pause of 0.4 s,
with no other fault, took that much off each life.

The primary counted a life from its last vote on the time, carried on by the clock that had stopped.

A write that depends on the time is now held until a member on another host has answered a ping sent after the write came. A long pause then voids the
votes, as before. For one under half a second, a host whose clock has gained on the node's is believed for setting deadlines, and for acting on
them only together with the node's own wall clock.

The first version voided all votes at any such gain. The simulator then showed primaries that refused writes for over 10 s: the bounds on a host's clock were never
widened for drift while answers came less than a second apart, so gains kept appearing. That is mended, and a gain no longer stops anything.

Sweeps of the simulator then found four more cases. With only two hosts, a clock that was behind by the length of the pause won the tie. The last agreed time now breaks
no tie if the other host shows the pause, or if its own two clocks have not kept step. And a far host's slow answer replaced the larger gain that a near one had shown, or a slow earlier answer
hid the gain. So any host that is ahead of the vote together with the node's own wall clock now counts.

At first all of a shard's later writes waited behind a held one. A primary that heard no member then logged nothing, which failed the `unconfirmed` scenarios, and on a slow link plain
writes missed their 10 s. Now only writes to the same keys wait, and a held write is refused after its deadline.

Such a write, and those behind it, wait one round trip to the nearest other member. A write that needs a key's row looks it up twice.

`TestW3APrimaryThatWakesShortensNoLife`, `TestW3AClockThatIsBehindByThePauseDoesNotHideIt`, `TestW3AHostThatWasPausedTooBreaksNoTie` and
`TestASlowAnswerTakesNothingFromAPauseThatAQuickOneShowed` show it. The simulator's check of lifetimes no longer
allows anything for a pause, and lets no wrong clock shorten a life, where it allowed 2.5 s.
