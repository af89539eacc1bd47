# A gateway's finished replies waited behind its direct reads

Status: fixed.

**How it showed.** By reading. With `INCR n`, `PING` and a `GET` in one packet, the first two replies did not leave until the `GET`'s fetch had ended.
That can take 0.4 s, where the manual says about 0.1. In a long pipeline of `GET`s, replies also waited through one fetch after another, until they made 64 KiB.

**Cause.** A [fetch](../gateway-reads.md) gave way only to later commands and to its own finished reads. It was the one wait for another node that did not employ the [courier](../prompt-replies.md).

**Fix.** It now does. A fetch with no reply in hand costs what it did.

**Test.** `TestASlowFetchHoldsUpNoEarlierReply`.
