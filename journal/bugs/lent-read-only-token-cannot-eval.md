# A gateway that lent a read-only token refused every `EVAL`

Status: fixed.

**Found by** the tester of tokens.

**How it showed.** `EVAL` and `EVALSHA` of a script that only reads got `NOPERM`. The same token ran them when the caller showed it.

**Cause.** Such a gateway did not know its own token's access, so it sent each script as a write.

**Fix.** A node's greeting says that a token is read-only, and the gateway then runs every script as a read. A gateway that was first greeted by an older node does as before, until it is restarted.

**Test.** `TestCredentialsAreLentOnlyOnLoopback`.

**Cost.** Nothing.
