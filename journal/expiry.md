# When a key expires, and by whose clock

## A key that is due

The primary swept for due keys every 50 ms, and a write in between saw the old row. `INCR` 5 ms after a deadline gave 8 for 7, in three tries of three.

Reading a due row as absent is not enough. A failed condition logs nothing, so a read could find the key after a write had not, and a new primary with
a slower clock could revive it. So the primary logs the delete first, in an entry of its own, and evaluates again. Expiry stays a logged delete for the
change feed and for both checkers. Reads show the state at their position, so one that meets a due key [waits for its delete](bugs/k14-read-after-deadline.md).

## WATCH

It erred in three ways. The late delete of a key that was already due broke the transaction. A deadline that passed without a sweep did not. And an absent
key has no version, so one that came and went was missed. The first two are mended by asking the primary. For the third:

| Option | Why not |
|---|---|
| Tombstones in the state | A new format, a write for each delete on every copy, and a rule for removing them |
| The Redis node reads the change feed up to `EXEC` | It misses what commits between that read and the write. |
| The primary reads its log from the watched position | Exact, but the work grows with the shard's traffic, under the protocol's lock. |
| One position for each bucket of keys | With 4,096 buckets, 1,000 unrelated deletes would break 22% of watches. |
| **The primary remembers its node's last 32,768 to 65,536 deletions** | Chosen. Beyond those, or across a failover, the watch fails, which a Redis client retries. |

The position travels in a field that a check did not use, so an old primary ignores it and answers as it always did.

## The clock

The primary's own wall clock set each deadline and acted on it. In the simulator, one that was a year ahead deleted a key with an hour to live within
50 ms. One that was a year behind set deadlines that every correct clock took as long past.

| Option | Why not |
|---|---|
| Count lives in log time | It stands still while a shard is down, and `EXPIREAT`, backups and `EXPIRETIME` need a time of day. |
| Limit how fast the time may move against the monotonic clock | It cannot tell a wrong step from a correction, and knows nothing after a restart. |
| Delete only when every member's clock agrees | One slow clock would keep every key, and setting a deadline is not covered. |
| Secondaries refuse an entry whose time is off | One wrong clock would stop a shard's writes. |
| The control store's clock | It is one machine's too, and on the data path. |
| **The median of the hosts that a node hears from** | Chosen. It rides on the answers to pings, costs nothing for each write, and serves a follower's `TTL` too. |

Details that mattered:

- The vote is by host. Ten nodes on one machine have one clock.
- An answer bounds the other clock only to within its round trip. A host votes for the time within those bounds that is nearest to this node's own, so a slow link moves no
  correct clock. If that is over half a second away, this node's clock is wrong, and the host votes for the middle.
  At first it voted for the middle as soon as this node's time was outside the bounds at all. An answer that is slow on its way back has the true time at its very edge,
  so a pause of 16 ms moved such a vote by 0.4 s, and a later pause added its own length. One seed of `TestForgetting` found that. The several pauses in its trace
  suggested that they had added up unnoticed, but they had not.
- With two hosts there is no median. The last agreed time, carried on by the monotonic clock, shows which of them was set. If they have never agreed, nothing can.
  A deadline is then set by the later clock and acted on by the earlier, and `status` warns on both.
- A primary that has just started has only its own clock. It refuses writes until its members have answered a ping, which costs nothing, since it could commit none.
  A member of the last release has no vote, so a primary that hears no newer node goes by its own clock, as before.
- The first version carried the agreed time through a pause of the machine, in which the monotonic clock stands still. In 7 of 180 simulated runs a primary woke, was still the primary,
  and counted lives from up to 2.6 s ago. Now a wall clock that moves half a second against the monotonic one voids every vote, and the primary waits for a new one.
  Later seeds showed that this must hold before the first agreement too, for a clock that was set back during the pause, and for short pauses that add up. If both clocks stood still,
  only another machine can tell, so a primary [asks one before each write with a lifetime](bugs/k8-paused-primary-shortens-lives.md).
  The votes were at first voided only by the next answer to a ping, although any ping or proof could have shown the pause before that.
- A pause and one wrong clock together cut lives by 6.7 s, in seed 1688899680 of `TestRandom` at `4da8b8d`. The woken primary heard the slow clock first, and the tie went to it,
  because the pause had left the last agreed time behind too. A jump is now settled only by a host that agrees or by a third, and the last agreed time breaks a tie only if the
  other host confirms it. Once a peer has shown the pause, it breaks none, since a clock that is behind by about that much would look like the right one.

The extra pings changed the simulator's random draws, and a test of the copy rate failed by 0.02 s. The pings were the first suspect, and wrongly. Over 14 seeds the move
took 21.5 s on average with and without them. The test was counting the simulator's own random delay of layouts.
