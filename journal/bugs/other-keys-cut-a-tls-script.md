# Writes to other keys had parts of a TLS script refused

Status: fixed. No release has it.

**Found by** the tester of [postmarks](../postmarks.md).

**How it showed.** A script sent 5,000 `SET`s over TLS and closed its sending half, while another client wrote 2,000 unrelated keys a second. In three runs, 1,265 of its writes got `UNAVAILABLE`.

**Cause.** Such a script's postmark [is never renewed](tls-half-close-is-refused.md), so a collision in the primary's table was an error, and not a repeat.

**Fix.** The primary [remembers the latest keys exactly](queued-writes-are-sent-thrice.md). None of 15,000 writes was then refused.

**Cost.** If its hang-up [cannot be told from a timeout](failover-cuts-a-tls-script.md), the rest of such a script is still refused once its primary has changed since the hang-up, or has had writes of over 50,000 other keys. The primary cannot then tell that nobody has written the script's.

**Test.** `TestWritesOfOtherKeysBarNobody`.
