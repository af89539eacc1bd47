# A follower left a healthy parent under a flood of writes

Status: fixed.

**Found by** `TestChildThatNeverReads`, which failed one run in 24.

**How it showed.** The follower changed parent with no fault.

**Cause.** Lapses of the parent that were less than 200 ms apart counted as one long one, even if the parent had drawn level in between. Three more rules moved followers for nothing. A short silence of the parent did while the whole shard was stalled. The last round of a catch-up looked like no gain. And many short backlogs went at once over a long link, which silenced the member that sent them.

**Fix.** Lateness ends when the parent is on time or level. A silence of under a second only starts a pull while the standby has nothing newer. Copies that have become fresh count toward a gain. Over a long link, a node's shards share the backlog that may go on the live lane.

**Cost.** While a shard is stalled, a dead parent is left after 1 s, where it was 0.2 s.

**Test.** `TestT8AParentThatIsOnTimeBetweenItsLapsesIsKept`, `TestT8ASilenceOfTheParentMovesNobodyWhileTheShardIsStalled` and `TestManyShortBacklogsDoNotSilenceAMember`. `TestARegionWaitsForItsHeadThroughTheLastRoundOfTurns` covers the gain, but showed that fault on only one seed of 260.
