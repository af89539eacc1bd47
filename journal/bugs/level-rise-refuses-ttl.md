# Gateways refused `TTL` for a moment as the feature level rose

Status: fixed.

**Found by** the tester of [the fix for a gateway in doubt](gateway-in-doubt-guesses-the-time.md), which caused it, on real processes. No release had it.

**How it showed.** With right clocks and no fault, the level rose from 3 to 4. Ten of twelve gateways with a read-only token refused `PTTL` for about 40 ms.

**Cause.** At level 4 a gateway doubts a time that two hosts have not shown, and it had not yet asked for one. A read-only token cannot ask the primary instead.

**Fix.** A gateway keeps the rule of level 3 until its first request for an agreed time has ended. In the same case, none of twelve refused.

**Cost.** [What is left below level 4](gateway-trusts-a-shared-clock-below-level-4.md) lasts until then too. A gateway that starts at level 4 still doubts the time until a node has confirmed it.

**Test.** None is left, since [no cluster serves below level 4](../one-level.md) any more.
