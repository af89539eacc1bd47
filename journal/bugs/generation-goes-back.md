# An accepted loss took a shard's generation back

Status: fixed.

The tester of recovery restored a cluster, and later lost the store and one shard's members. `recover --accept-loss` saw only empty copies, and started generation 1 after
generation 8. A follower that returned served its old copy as fresh. When the members restarted they installed that copy, since it was further on.

The new generation came from the answering copies alone. A copy took any point below its log for its own, and a snapshot needed only a higher position.

When two holders show no copy, the generation now starts above the highest that any shard shows, and skips 16 more for each rebuild that the store has had.
That is an estimate, so nothing rests on it. A copy stops serving when it meets a later epoch at a lower position or in a lower generation, and no snapshot
of an earlier epoch replaces a sound copy. So that the new history does have the later epoch, a promotion skips a million of them if the store has restarted and some node is silent.

Such a recovery uses up to half of the generations that are left. One with the control store in place still uses one.

`TestALossSkipsTheGenerationsThatNobodyShows`, `TestACopyFindsThatItsShardWentOnBelowIt` and `TestOnlyItsOwnHistoryReplacesACopyUnsaved` show it.
