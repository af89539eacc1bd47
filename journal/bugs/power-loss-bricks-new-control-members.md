# An early power loss kept an open control member from starting

Status: fixed.

The tester of libraries cut the power in a new cluster's first seconds. Every member then exited at each start, with an error about PEM data.

etcd does not sync the certificate that it makes for its peer port, and reuses any file that exists.

A member now removes that certificate if it cannot be loaded, and etcd makes another. Nobody checks it, so that costs nothing.

`TestAnOpenMemberStartsAfterAPowerLossEmptiedItsCertificate` shows it.
