# A burst of Redis writes over a slow link ended in `UNKNOWN`

Status: fixed.

**Found by** the tester of [brief attempts](dropped-owner-keeps-retrying.md), which caused it.

**How it showed.** 400 connections each sent a follower 10 KB, and its link to the primary carried 10 Mbit/s. Up to 149 of the writes failed, where all had taken 3.4 s before.

**Cause.** An attempt had time only for its own bytes. Those at the back crossed the link, were refused as late, and had to cross it again.

**Fix.** An attempt also has time for the unanswered writes ahead of it, at a megabit a second.

**Cost.** Behind about 450 KB of them an attempt has its call's full time again, and can land that late if the network holds it.

Go clients' writes are not counted, since only the forwarder sees them. Behind 4 MB of those on such a link, no Redis write got `UNKNOWN`. Up to a third were shed with `OVERLOADED`, against 4 of 60 before attempts were brief.

**Test.** `TestAnAttemptHasTimeForThoseThatAreAheadOfIt`.
