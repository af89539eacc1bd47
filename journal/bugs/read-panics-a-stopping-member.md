# A read could panic a control member that was stopping

Status: fixed.

The store's own tests showed it once, under the race detector on a busy machine. A member that restarts its store for a new authority takes the same path.

etcd closes its files while it still serves calls, so a read that had just passed Raft found them gone.

Each call that reads them now counts as one of etcd's own tasks, which a stop waits for. That costs a goroutine for each call.

`TestAMemberStopsWhileItIsRead` shows it.
