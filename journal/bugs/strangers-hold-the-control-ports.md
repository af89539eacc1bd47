# Strangers can hold the control store's ports

Status: open.

A review of the manual found it. With a member's limit of open files at 256, as many silent connections without credentials kept a node from reaching it. Every failover needs the store.

A node's ports keep strangers in a [lobby](k31-held-handshakes.md). The store's ports are opened by the embedded etcd, which accepts connections until the descriptors run out.

No fix has been built. It would put a listener with a lobby in front of both of etcd's. Until then, let only the cluster's machines reach these ports.

Test: `TestStrangersGiveWayOnTheControlStoresPort` in `internal/net/auth`, which is expected to fail.
