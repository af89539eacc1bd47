# A control member with a quick disk and a bad network kept taking the lead

Status: fixed.

The tester of the control store found it in [the unreleased fix for a slow leader](one-slow-control-leader.md). Two members had fsyncs of 0.15 s, and the third lost 25 to 55% of its packets.
It took the lead up to seven times in 100 s, and a failover took up to 9.7 s, against 2.7 s before that fix.

**Cause.** A member's drag says nothing of its network, and the member did not remember that it had just lost the lead.

**Fix.** A member that has won the lead by its drag does not ask on that ground for ten minutes. With 45% loss, it then took the lead once and the worst failover took 1.9 s, against three times and 6.2 s, in one run each.

Requiring several quick reads before a bid was not tried, since a slow leader delays those reads too.

**Cost.** Such a member still takes the lead once in ten minutes, and repeats a bid that fails. A slow leader keeps the lead while every quicker member rests.

**Test.** `TestAMemberThatLosesTheLeadItAskedForDoesNotAskAgain`.
