# A server's key outlasted its renewal

Status: fixed.

**Found by** a review of the manual, which listed it as a limit.

**How it showed.** Whoever had an old `identity.pem` could read and change everything after `cascade cert renew`. Only a new authority ended that, and its `ca.crt` had first to reach every client.

**Cause.** Servers trusted whatever the authority had ever signed.

**Fix.** Each renewal starts a generation, whose number the authority signs into the certificates. `cascade cert withdraw` puts the oldest good generation in a comment at the top of `ca.crt`.
Servers already check their open connections, drop their tickets and restart the control store when that file changes. The store's ports [now use the same check](strangers-hold-the-control-ports.md).
etcd still dials its peers itself, and there it can check only a name. So a member's certificate bears one name for each withdrawal that it survives, and etcd asks for the latest.

Only the last of these options was built.

| Option | Verdict |
|---|---|
| Let the renewal itself withdraw | Renewed servers would shut out the rest for as long as the copying takes. On Kubernetes, where a whole folder is replaced at once, every routine renewal would be an outage. |
| A list of revoked certificates | Nobody has recorded the serial numbers of earlier renewals. etcd 3.7.4 checks such a list only when it accepts, and Raft's messages come back on dialled connections. |
| Let servers trust the present certificates in place of the authority | Older builds would obey it too, but each later renewal would need a third step. |
| A key for each machine | It adds a step for each of 3,000 machines, does not fit a stateful set's one secret, and ends the resuming of sessions with other nodes. Any node may do everything anyway. |
| Generations | Chosen. Certificates of earlier releases count as generation 0, and older programs skip the comment. |

**Cost.** A leak takes a new key on every server. Stock clients and an outside etcd read no withdrawal, so for them the authority must still be replaced. [Lists of hosts](gateway-key-signs-for-any-host.md) limit what a key can pass for meanwhile.

**Tests.** `TestLeakedKeysAreWithdrawnUnderLoad`, `TestNobodyCallsAServerWhoseKeyIsWithdrawn`, `TestAWithdrawnKeyCannotClaimALaterGeneration` and `TestAMemberDialsNoPeerWhoseKeyIsWithdrawn`.
