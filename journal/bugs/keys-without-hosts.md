# Keys that were made without lists of hosts sign for any host

Status: open.

It is what remains of [a wider bug](gateway-key-signs-for-any-host.md). After a plain `cascade init`, or one of an earlier release, the holder of a node's or a gateway's key can pose as any host to a stock client that trusts `ca.crt`.

No fix keeps two promises of the manual: `init` needs no host names, and stock clients connect by any server's `--advertise` name with their checks on.
The holder of a folder can start a server with any such name, so a folder that keeps both can pass for any host. Letting nodes sign for gateways does not help, since they know a gateway only by that folder.

Even with lists, a gateway's key signs for `node.cascade.internal`, or no Go client of `c8817e44` could use a gateway. So it passes for a node before those, and before stock clients that set that server name.

`init` says so when it makes such keys. `cascade cert renew` takes the lists later, and replacing the authority then ends the earlier keys.

Test: `TestKeysThatWereMadeWithoutHostsSignForNoStranger` in `internal/net/auth`, which is expected to fail.
