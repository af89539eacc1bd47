# A confined token took another service's request id

Status: fixed.

**Found by** the tester of tokens.

**How it showed.** A confined token wrote its own key under the id that another service was about to use. That service's write was confirmed, and never applied. With two such writes, the token could also read the other's reply.

**Cause.** All tokens shared one space of ids. Only a fingerprint told two writes apart, and the client decided whether its write had one.

**Fix.** A confined token's ids [are moved to a space of their own](../names-under-tokens.md), for Go and Redis clients alike. So it can no longer make another's write fail either. A token that release f1b2a065 made must be replaced to gain this.

**Cost.** One SHA-256 for each write of a confined token that has an id.

**Tests.** `TestWhatAClientNamesLivesUnderItsToken` and `TestReleaseF1b2a065PassesOverATokenWithRequestIDsOfItsOwn`.
