# One other writer made `GETSET` end in `UNKNOWN`

Status: fixed. [One engine](../one-engine.md) has since replaced the turns and rehearsals, and most of the tests named here.

**Found by** the tester of Redis clients.

**How it showed.** A healthy cluster had three regions. On one node, a client sent `INCR c` and waited for each reply, and another sent `GETSET c 0`. Of 647 `GETSET`s, 78 got `UNKNOWN` and 34 `UNAVAILABLE`.
Some had committed, so 64 increments were reset and returned to nobody. The manual promises `OVERLOADED`, which writes nothing.

**Cause.** A transaction reads, and then writes if the keys are unchanged. A writer that never pauses gets in between nearly every time. The loop started attempts until its deadline,
which therefore fell within one. A turn that came at the last moment did the same. All commands that return an old value, conditional `EXPIRE` and `MULTI` share this loop.
A pipeline's reads among writes are rehearsed only once, and the checks of `WATCH` write nothing, so neither had the fault.

**Fix.** A transaction takes no turn and starts no further attempt in its last second, or in the second half of a shorter time.
After two failed attempts it also claims its keys, and the node's other writes to them wait, also those in a `MULTI` or among a pipeline's reads. In the tester's script all 1,580 `GETSET`s then succeeded.

**Cost.** A contended command gives up after 3.5 s, where it had 4.5 s. So does one whose first attempt took that long and has to be repeated. A write to a claimed key waits for up to four attempts,
and a second at most. With nine counting and six resetting clients on one key through three nodes, `INCR`s fell by 24% in one region and 15% across three.

**Second fix.** A writer on another node could still win every time, so the command got `OVERLOADED`, or `UNKNOWN` if its last attempt took over a second. From feature level 3, the primary evaluates the third attempt, reads included, as it does for collections.
That cannot be overtaken. It logs the old values with its outcome, so a command [with large values](contended-getset-spends-the-receipts.md) competes as before. That one can get `OVERLOADED`, which writes nothing. Like any write, it gets `UNKNOWN` if its commit outlasts its time, and no margin rules that out. `TestThePrimaryRunsACommandThatKeepsBeingOvertaken` shows it.

**Tests.** `TestCommandThatIsAlwaysOvertakenEndsOverloaded`, `TestTurnThatComesTooLateIsNotTaken`, `TestWriterOnTheSameNodeGivesWayToOneThatKeepsLosing` and `TestClaimOfAStuckTransactionEnds`.

**Failed options.** Stopping early, without the claim, ended the `UNKNOWN`s, but 285 of 443 commands then got `OVERLOADED`.
Keeping back a multiple of the slowest attempt was not tried, since one slow attempt in a failover would then end the command.
