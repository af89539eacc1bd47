# A change of `ca.crt` could hang a control member for good

Status: fixed.

**Found by** the tester of the clients, and once by `TestTheAuthorityIsReplacedUnderLoad`.

**How it showed.** The member stopped its etcd, to trust the new authority, and never started it again. With 30 nodes it happened each time, and no failover was possible afterwards. Any stop of a secure member could hang in the same way.

**Cause.** Under TLS, gRPC takes new calls on open connections while it stops, and waits until none is left. Each node at once opened its silent stream again, and that never ends.

**Fix.** A member that is stopping refuses every new call. It waits a second at most for the rest, and then has etcd close the connections.

**Cost.** None.

**Test.** `TestASecureMemberStopsWhileStreamsKeepComing`.
