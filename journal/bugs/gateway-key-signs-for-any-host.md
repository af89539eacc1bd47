# A gateway's key passes for a node before Redis clients and browsers

Status: open.

A review of the manual found it. Whoever has a gateway's `identity.pem` and can divert traffic can pose as any node to a stock client, and collect its token. Nodes and Go clients tell the two apart.

A gateway signs a certificate for its own addresses, which `cascade init` does not know. So its key may sign for any, as [a node's](k30-shared-identity.md) may. A stock client checks only the name and the authority.

No fix has been built. Plain certificates for named hosts need a step for each gateway. A second authority for gateways needs a new `ca.crt` at each of their clients. Replacing the authority withdraws a leaked key.

Test: `TestAGatewaysKeyPassesForNoNode` in `internal/net/auth`, which is expected to fail.
