# `INFO refused` misses many refusals for size

Status: open.

**Found by** the tester of applications.

**How it shows.** A rehearsal shows nothing for the limits that libraries hide. An `MGET` of over 4 MiB and a script past its budget are not counted. A `SET` of over 1 MiB counts as `other`, while keyv returns `true` and goes on serving the old value. The error of a write that passed its budget lists several limits, and does not say which it met.

**Cause.** `countUnfit` sees only what a server refuses before it sends a command on, and has lost the name of a command whose argument was skipped. A primary reports all limits of a write as the one failure `EffectsTooLarge`.

**No fix has been tried.** Every `TOOLARGE` reply could be counted, under the name of its limit.

**Test.** `TestAScriptThatIsRefusedForItsSizeIsCounted`.
