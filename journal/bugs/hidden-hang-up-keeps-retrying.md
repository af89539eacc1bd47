# Over TLS or behind a large pipeline, a write was repeated after its client's timeout

Status: fixed.

**Found by** the tester of [the fix for repeats](dropped-owner-keeps-retrying.md).

**How it showed.** A follower was cut from the other nodes while a go-redis pipeline passed its timeout. Two seconds after the hang-up it repeated a write, over a newer value.

**Cause.** A standalone client's hang-up counted only after a silence, and TLS sends its closing message just before. Behind a large pipeline the hang-up did not arrive at all, and no reply left to draw a reset.

**Fix.** A write is not repeated after any hang-up that comes once its pipeline has waited for 2.5 s. When writes are held up for a second with more input waiting, the connection reads up to 8 MiB ahead.

**Cost.** A script that closes its sending half so late, as `nc` does with a large file, loses the rest of its writes to a failover, and gets errors for them. A hang-up behind more input, or before that second is over, [is still missed](k19-pools-and-resends.md).

**Test.** `TestAHeldWriteIsNotRepeatedAfterATimeoutThatLeftNoSilence`.
