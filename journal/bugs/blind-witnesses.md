# Followers without the data counted as witnesses

Status: fixed.

The tester of the admitted limits restored one member's volume, and started it before the two intact members, beside followers that had been emptied or
whose fsyncs had hung. It took over, and ten seconds of confirmed writes were lost. A follower on the restored machine did as well. In that case the shard then
stopped for good, because the intact members waited for a primary that could never match their logs.

A recovery counted every follower that answered, and a primary counted what a follower held in memory.

A follower now syncs before it testifies. It counts in a recovery only if its folder is intact, its copy is not empty, and it is on another host than the disk in question.
The primary applies the same rule of hosts to the half that it polls. Where the followers are too few, two verified disks must answer; before, an emptied member did as the second.
A new primary that a peer or the store shows an earlier commit which it lacks draws a new boot, and its disk no longer counts for that config.

A polled follower syncs up to four times a second for each primary while writes arrive. One that is also a member waits for its next fsync instead, since an extra one
took a story's write gap from under 100 ms to 110. Restarted members now wait for the last one if half of the followers have lost their data.

`TestS9EmptyFollowersAreNoWitnesses`, `TestS13AFollowerTestifiesOnlyToWhatItHasSynced`, `TestS9AFollowerIsNoWitnessForItsOwnMachine`,
`TestS9WithoutFollowersAnEmptyMemberIsNoWitness` and `TestS9APrimaryThatIsShownACommitWhichItLacksResigns` show it.
