# An archiver tried an expired session token for ever

Status: fixed.

**Found by** the tester who compared the code with the services that it relies on.

**How it showed.** The bucket answered `ExpiredToken`. The archiver stored nothing and did not end, so its supervisor never gave it the new token.

**Cause.** It repeated every failure of the storage, though a process cannot get another environment.

**Fix.** An expired token ends it at once. An unknown key or a wrong signature ends it after a minute, since a server that is starting can give those too.

**Cost.** An archiver with no supervisor stays down if a bucket refuses a good key for over a minute.

**Test.** `TestAnArchiverEndsWithItsToken`.
