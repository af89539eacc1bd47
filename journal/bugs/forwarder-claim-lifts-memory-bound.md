# A token that called itself a forwarder escaped the bound on memory

Status: fixed.

The tester who followed up leads sent unfinished frames of 16 MiB with a read-only token, after a hello with `forwarder`. A node of 256 MiB passed 1,100 MiB.

The node exempted forwarders from `link.Holdings`, and took the caller's word for being one. A bundle, which any token may open, also kept up to
8 MiB of early pieces that nothing counted.

`identify` now clears `forwarder` and `router` unless the caller has a server's certificate, and a bundle's early pieces are a holding like any other.
The same crowd takes the node to 140 MiB.

An open cluster has no certificates, so there a forwarder that is the slowest of the node's clients can be hung up on. It repeats its writes under their ids.

Tests: `TestOnlyAServerIsBelievedToBeAForwarder` and `TestABundlesEarlyPiecesAreCounted`, in `internal/net/link`.
