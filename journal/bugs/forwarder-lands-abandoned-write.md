# A write that its client had given up landed 2 s later, through a forwarder

Status: fixed.

**Found by** the tester of [brief attempts](dropped-owner-keeps-retrying.md).

**How it showed.** A follower's packets were dropped for 2.8 s. Its client gave up a `SET` after 1.3 s, and had a newer value confirmed elsewhere. The old one then landed, in 5 of 5 runs.

**Cause.** The forwarder handed the first attempt back after its second. That passed for a slow answer, so the repeat got the whole 4.5 s.

**Fix.** A forwarder's refusal says so if it has not heard the primary meanwhile, and such a one earns no more time. The mark is in the reason's text, which every release can carry. No key went back in 5 runs.

Taking every hand-back for silence, unless the forwarder asks for a wait, was tried first. Behind Go clients' large writes on a link of 10 Mbit/s, 5 of 60 Redis writes then got `UNKNOWN`.

**Cost.** If a link suddenly takes over a second, the first writes need one more attempt. With 1.2 s, the slowest took about 4 s, where it took 3.

**Test.** `TestAForwarderEarnsAttemptsMoreTimeOnlyIfItHearsThePrimary`.
