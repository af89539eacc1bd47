# A folder forgot that its intents had been damaged

Status: fixed.

**Found by** reading the code, for [the rule of witnesses by shard](../witness-by-shard.md). No loss was shown on real processes.

**How it showed.** A node that found its `intents` file damaged was no witness in that run. If it saved another intent and restarted before it had caught up, it testified as intact.

**Cause.** The loss was noted only in memory, and reached the disk only if the standing changed for another reason. The new intent replaced the damaged file.

**Fix.** The node saves the loss as it starts. If the disk refuses that, it warns, and is still no witness in that run.

**Test.** `TestAFolderRemembersThatItMayHaveLostIntents`.
