# A control member that was rolled back in place panicked

Status: fixed.

A test of rolled-back folders showed one panic at the leader's first heartbeat. A test of a majority that goes back beside a current member then found [worse](../members-that-differ.md): stalls, and members with different keys.

Raft assumes that no log ever shrinks.

A member that Raft catches now logs what to do and exits with status 1, and its next start catches up. Each follower also compares its last restarts with its leader's, once a second,
and joins afresh if they differ. A new store of several members begins with 101 entries that change nothing.

`TestMembersThatGoBackBesideACurrentOneAgreeAgainOrSayWhatToDo` shows it, and the fault scenario `control-folder` has the single member.
