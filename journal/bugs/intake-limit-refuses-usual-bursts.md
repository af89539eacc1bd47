# The limit on intake refused a usual load that came in bursts

Status: fixed.

**Found by** the tester of records. No release had this bug.

**How it showed.** Twelve jobs each wrote 1,000 keys every 2 s. A region of followers lost 40% of its packets for 6 s. The limit fell to a fifth of that load and stayed for half a minute, and another client had nothing confirmed for up to 23 s.

**Cause.** Each quarter of a second counted toward the usual load as at most twice that, so a load that came in one period of eight was never learned. Each burst also filled the limit for a moment, which kept it from ending.
And a write could wait a whole second for its turn, which is all the time that an attempt at a Redis write has. It was then refused as overdue, and its repeat booked another turn.

**Fix.** What a period has beyond that bound counts in later ones. A limit ends unless the sum over three seconds has filled it. No write waits for over 0.6 s.
In the same case the limit was then 7,300 for a load of 6,020, and ended 2 s after the loss. No write failed, and the longest gap was 0.5 s.

**Cost.** None showed in the model's floods. It was not run under a real flood with slow followers.

**Test.** `TestALoadThatComesInBurstsIsUsualToo`.
