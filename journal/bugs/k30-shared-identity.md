# All nodes share one key, which signs for any host and outlasts its renewal

Status: open.

The manual lists it. Whoever has a node's `identity.pem` can pass for any node, and for any host before a program that trusts `ca.crt`. `cascade cert renew` does not end that.

It follows from [needing no list of hosts](../security.md#no-list-of-hosts): a node signs for its own addresses, which `cascade init` does not know.

| Option | Why not |
|---|---|
| Limit the nodes' issuer to some names | Stock clients check the name that they dialled, so `init` would need every such name. |
| Refuse an issuer that is older than the server's own | During a renewal, renewed nodes would shut out the rest. Clients and etcd would not learn of it at all. |
| A key for each node, and a list of revoked ones | It is a new mechanism, with a step for each machine. |

Replacing the authority does withdraw a leaked key, under load. The one name that a node must not sign for is the control store's, and
`TestNoSpellingLetsANodeSignForTheControlStore` shows that wildcards and capitals do not get around that.

Test: `TestANodesKeyIsGoodOnlyForItsHostAndUntilItIsRenewed` in `internal/net/auth`, which is expected to fail.
