# A shard that lacked a third host blamed a dead follower

Status: fixed.

**Found by** the tester of clients.

**How it showed.** With both followers and one secondary of five nodes dead, every write through a router failed with "cannot reach", and a follower's address. The primary's own refusal names the cause and the cure.

**Cause.** A write leaves its dead forwarder only for a way that works. The search threw away the refusals that its probes of the living members got.

**Fix.** The search keeps the last of those, by preference the primary's. A write that has itself heard from no node reports it.

That alone gave only "its members did not answer in time". A probe is never logged, so the primary took it and let it run out. That refusal now names the primary's problem too.

**Cost.** None.

**Test.** `TestAWriteOnADeadWayReportsThePrimarysRefusal` and `TestAnOutageNamesItsCause`.
