# A control member exits when its disk stays full

Status: open.

A review of the store's limits found that a member has none of a node's protection from a full disk. etcd exits at the first write that fails. If most members do, no sync set can change until they have room and are started again. Nothing is lost.

etcd allocates its log ahead, but its database is a sparse file. On a small file system that another file had filled, a member exited at its second write. It now holds 16 MiB beyond the database's end, and warns when it
cannot renew that. In the same trial it then took 4,994 writes of 1 KB. That costs 16 MiB of disk, and works only on Linux.

What is left is that etcd makes a new file for a snapshot after every 5,000 changes, and for each 64 MB of log. It opens those itself, and treats a failure as fatal on goroutines of its own. A reserve file that is freed
for them would go to whatever is filling the disk.

`TestAMemberHoldsDiskSpaceForItsNextWrites` shows the part that is fixed. `TestAMemberOutlastsAFullDisk` shows the rest, and is expected to fail.
