# A control member that was restored over its folder used its old vote

Status: fixed.

The tester of libraries and tools copied one member's backup over its folder with `cp -a`. It formed a quorum with a member that had been down, and the store had to be rebuilt.

A member recorded only the identities of three folders, which such a copy keeps.

It now also records a symbolic link, which `cp -a` replaces, and a small file whose size changes while it runs, which rsync replaces. etcd's own files would not do for that,
since etcd replaces them itself. The two have a record of their own, which the first start on an older folder adds.

It costs four changes of a file's size each second, with no fsync. `TestAMemberNoticesABackupThatIsRestoredOverItsFolder` shows it.
