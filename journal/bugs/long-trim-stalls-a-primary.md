# A long trim of a cold collection stalled its primary

Status: fixed.

**How it showed.** `ZREMRANGEBYRANK` or `ZUNIONSTORE` of a collection on the device read it inside a step. With reads of the device hung, the primary took no step in 30 s.

**Cause.** A command gets a trial before its step if it may need the device. A long command was probed for that, but a short one was taken to visit few members, unless other reads had just been slow.

**Fix.** Trims, pops and the commands that store a result are probed too, if their collections have over 256 members together. The probe runs the command on what memory and the page cache hold.

**Cost.** Such a command runs twice, once outside the step. That includes the trim of one member from a long inbox. A smaller collection, like a command that names a few members, can still read its blocks in a step.

**Test.** `TestAShortCommandThatVisitsManyColdMembersDelaysNoStep`.
