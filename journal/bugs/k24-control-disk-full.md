# A control member exited when its disk stayed full

Status: fixed.

A review of the store's limits found that a member had none of a node's protection from a full disk. etcd exits at the first write that fails. If most members did, no sync set could change until they had room and were started again.

etcd allocates its log ahead, but its database is a sparse file. On a small file system that another file had filled, a member exited at its second write. It now holds 16 MiB beyond the database's end, and warns when it
cannot renew that. In the same trial it then took 4,994 writes of 1 KB. That costs 16 MiB of disk, and works only on Linux.

etcd also makes a new file for a snapshot after every 1,000 changes, and for each 64 MB of log. When a write fails for want of room, the member now runs its program anew in the same process, waits until 78 MiB are free, and takes its place again.

| Option | Verdict |
|---|---|
| Free a reserve file for etcd | The space goes to whatever is filling the disk. |
| Stop etcd and start another in the same program | The goroutine whose write failed holds etcd's locks, so it cannot be stopped. |
| Start again at once | It might stop again at once, and every node vouches for each start. |
| **Run the program anew, and wait for room** | Chosen. To the folder it is a crash, which etcd survives. |

**Cost.** A member that cannot write still cannot vote. While most have full disks, no sync set changes, and `status` reports the store as unreachable.

**Tests.** `TestAMemberHoldsDiskSpaceForItsNextWrites` and `TestAMemberOutlastsAFullDisk`.
