# An old primary's shared proof went on covering a shard that it had lost

Status: fixed.

**Found by** the tester of the replication core, on real processes.

**How it showed.** A secondary took over four idle shards but not their sentry, and three short losses of messages kept the news from the primary. That one went on giving the old values to reads with an age of 1 s, and still did 8 s after new ones were confirmed. That breaks P4.

**Cause.** A secondary tells of a later epoch only once, since its answers to shared rounds carry only changes. That answer woke the shard, and the end of the next round was to take it off the list. If a tick came first, the shard went back to rest, and the end of a round looks only at shards that are awake. The followers mirror the primary's list, so they were covered by the same false proof.

**Fix.** A primary rests only while `SharesRounds` holds, which is the test for being listed. All that can end that test wakes the shard, so it now holds for every shard that rests on a primary. A shard for which a secondary has enlisted joiners is reported in the same way, and had the same hole.

Two more mistakes were found by going through each way in which a copy gets a shared date.

- A secondary counted a shared proof as word from its primary only if the shard had the sentry's plan. So it deposed a healthy primary that was just late with a layout, which is what set the script's takeover off. It now compares only the members.
- A node that freed a copy and opened the shard again began at epoch zero. An append from an old primary then lowered the epoch that it told in shared rounds. A new copy now starts from what the run has seen. This was shown only by a unit test.

These were read and found sound: a mirror wakes each shard whose entry changes before it takes the new date; a list that fails its digest ends no round; a shard on two lists is taken off the one in which it does not rest; a new sentry may use an old round, since that only makes its proof older; and a new boot or a new config of the sentry ends the list.

**Why the simulator missed it.** It checks every date against true time, so it lacked only the run. Its random faults hit nodes and links, so a sentry changed hands together with its shards, and its clients kept waking them. The one story that moved a single shard let both secondaries answer before the next tick. The hole needs both reports to come in answers that end no round.

**Cost.** None. A shard that a secondary reports stays awake until its config is settled.

**Tests.** `TestAShardDoesNotRestPastTheReportOfItsTakeover`, `TestAPrimaryThatIsLateWithALayoutKeepsItsRestingShards` and `TestANewCopyRemembersTheEpochsThatAFreedOneSaw`. `TestRandomTakeoversOfRestingShards` broke P4 in 9 of its 60 seeds before the fix, and in none of 4,194 new ones after it.
