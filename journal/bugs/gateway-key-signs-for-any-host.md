# Nothing could keep a server's key from signing for any host

Status: fixed.

**Found by** a review of the manual.

**How it showed.** Whoever had a gateway's `identity.pem` and could divert traffic could pose as any node to a stock client, and collect its token. Both roles' keys could also sign for hosts outside the cluster.

**Cause.** A server signs a certificate for its own addresses, and `cascade init` had no way to learn them. A stock client checks only the name and the authority.

**Fix.** `init` and `cert renew` take `--node-hosts` and `--gateway-hosts`, and put them in the name constraints of the two issuers. The manual's procedures give them, and renewals keep them.
Domains and networks need no step for each machine, as plain certificates would. Clients keep their `ca.crt`, which a second authority for gateways would not allow.
The Go client checks no host's name, and would have given its token to a gateway that answered at a node's address. It now holds a gateway to its key's hosts.

**Cost.** Stock clients cannot use an address outside the lists, nor Go clients such an address of a gateway. Servers of earlier releases sign for all their addresses, and so refuse a key that does not cover them.
A gateway's certificate still bears `node.cascade.internal`, since Go clients of every release ask for that name. Keys that are made [without the lists](keys-without-hosts.md) are as before.

**Tests.** `TestAKeySignsOnlyForItsRolesHosts`, `TestAGoClientGivesNoTokenToAGatewayBeyondItsHosts`, `TestAServerSignsForWhatItsKeyAllows` and `TestBadHostsAreRefused`. The test of the Kubernetes manifests runs the manual's `init`.
