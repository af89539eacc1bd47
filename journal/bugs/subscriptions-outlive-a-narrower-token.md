# Subscriptions outlived a change to a narrower token

Status: fixed before any release.

After `AUTH` or `HELLO` with a confined token, a connection went on getting the messages and invalidations of the token before. Those that another connection had redirected to it even outlasted `RESET`.
`EXEC` told whether a key had changed that only the earlier token could watch. And a blocked `XREAD` of a `READONLY` connection gave its entry to a token that had long been withdrawn.

Valkey 9.1 keeps subscriptions, tracking and watches through `AUTH` too. It closes a subscriber's connection only when `ACL SETUSER` takes its channel away.

| When the new token does not allow them | Verdict |
|---|---|
| End just those subscriptions, or the tracking | The client would miss messages in silence, or keep a cache that is never invalidated. |
| Refuse the token | A client that overlooks the error goes on with the wider one. |
| **Refuse it and close the connection** | Every client subscribes anew and drops its cache, and each step is judged by the new token. |

A token that allows them all keeps them, so a client can renew its token while it listens. A watch outside the new token makes the next `EXEC` fail. The tests are in `tokenchange_test.go`.
