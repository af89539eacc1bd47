# A malformed `--advertise` was accepted, and no write succeeded

Status: fixed.

**Cause.** The flag's text was joined to the listener's port unchecked, so a port or brackets in it made an address that nobody could dial. A name that ended in a dot was also left out of the certificate.

**Fix.** The flag takes brackets and mapped ports, and a process exits if it [cannot work](../containers.md#the-address).

**Tests.** `TestAnAdvertisedAddressThatCannotWorkIsRefused`, `TestNodesWorkBehindMappedPorts` and `TestTheCertificateNamesTheAdvertisedHost`.
