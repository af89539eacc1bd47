# Two joiners came from one host

Status: fixed.

The tester of the operator's tools killed both secondaries while the followers' disks were slow. The primary invited a second joiner beside the first,
and proposed both, although they ran on one host. Nothing compared one joiner with another.

The fix and its cost are those of [members that share a host](members-share-host.md). `TestS12TwoJoinersAreOnTwoHosts` shows this case.
