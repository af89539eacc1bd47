# A control member exits when its disk is full

Status: open.

A review of the store's limits found that a member has none of a node's protection from a full disk. etcd exits at the first write that fails. If most members do, no sync set can change until they have room and are started again. Nothing is lost.

etcd opens its own files, and treats a failed write as fatal on goroutines of its own. A reserve file would only put the exit off, since etcd takes 64 MB for each new log. No fix was built.

`TestAMemberOutlastsAFullDisk` shows it, and is expected to fail.
