# Asking a late parent again excused it

Status: fixed.

**Found by** playing every story under 100 seeds. `TestANodesShardsLeaveAParentTogetherAndReturnTogether` failed under seed 35.

**How it showed.** A follower stayed for over 2 s with a parent that sent it nothing of one shard. Its standby kept it fresh, so it only took the other shards' entries twice.

**Cause.** The follower repeated its attachment, each time from its own commit position, and counted the parent as having delivered that far. But the standby had brought those entries.
If the parent was judged just then, it seemed to have drawn level, and the second that it must stay behind began again.

**Fix.** A parent that has been late draws level only once it has confirmed the attachment.

**Test.** `TestT3AskingALateParentAgainDoesNotExcuseIt` replays that seed.
