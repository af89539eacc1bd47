# A SUBSCRIBE that waited kept a client's cache outdated

Status: fixed.

A tester of connections cut a gateway off from its nodes, and sent `SUBSCRIBE` on a tracking connection. The client was told nothing until that had timed out, 6.3 s after a key had changed.

No message may come before its channel's confirmation, so the command keeps the socket while it waits. The order to drop everything waited behind it.

Such a connection [is now closed](../late-invalidations.md) when its invalidation is due, as it would have been once the `SUBSCRIBE` had failed.

`TestAConnectionThatCannotBeToldInTimeIsClosed` shows it.
