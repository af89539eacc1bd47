# Strangers could hold the control store's ports

Status: fixed.

**Found by** a review of the manual.

**How it showed.** With a member's limit of open files at 256, as many silent connections without credentials kept a node from reaching it. Every failover needs the store.

**Cause.** The embedded etcd opened both ports, and gave each handshake ten seconds until the descriptors ran out. Its peer port ends for good at the first error of `accept`.

**Fix.** A member with credentials opens the ports itself, and serves etcd's own handlers on them. A connection waits in a [lobby](k31-held-handshakes.md) until its handshake has shown a good certificate.
Each lobby has an eighth of the open files, and at most 4,096 places, so that 3,000 nodes that dial together do not push each other out.

etcd takes no listener from outside. A proxy in front of it would have had to make a second handshake, or leave a port without TLS to the machine's other users.

**Cost.** The client port no longer has etcd's services for locks and elections, or `/debug/vars`. Cascade uses none of them.

**Tests.** `TestStrangersGiveWayOnTheControlStoresPort` and `TestStrangersGiveWayOnTheControlStoresPeerPort`.
