# A long trim of a cold collection stalled its primary

Status: fixed.

**How it showed.** `ZREMRANGEBYRANK` or `ZUNIONSTORE` of a collection on the device read it inside a step. With reads of the device hung, the primary took no step in 30 s.

**Cause.** A command gets a trial before its step if it may need the device. A long command was probed for that, but a short one was taken to visit few members, unless other reads had just been slow.

**Fix.** Every write with a command on a large collection is probed. The probe runs its commands on what memory and the page cache hold. At first only trims, pops and stores of over 256 members were, and a `ZREM` of one cold member still stopped every step.

**Cost.** Such a command runs twice, once outside the step. With four nodes on three cores, `ZADD` with a trim fell from 22,700 to 16,400 a second on one inbox, from 20,100 to 15,400 on many, and from 21,100 to 13,400 on a set of 100,000.
`HINCRBY` on small hashes fell by 6 to 7%. These are from `go -C peers run . --case collections --keys 100000`, on a machine that had other work.

**Tests.** `TestAShortCommandThatVisitsManyColdMembersDelaysNoStep` and `TestACommandThatNamesOneColdMemberDelaysNoStep`.
