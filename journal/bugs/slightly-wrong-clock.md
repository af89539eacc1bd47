# With two hosts, a clock that is under 0.5 s wrong decided

Status: fixed.

The review of changed promises found it. No one machine's wall clock may set or end a key's life, and the manual had gained an exception for a clock that is wrong by under 0.5 s.

A primary that heard only one other host counted the two clocks as agreeing if they were that close, and could then go by its own. With that one 0.4 s ahead, keys whose deadlines
were set elsewhere ended 0.4 s early. It was seen in the vote alone, and not on real processes.

The vote is now only a guess, which a primary widens to two bounds. It ends a life once two clocks have shown its deadline, since one of them is right. It counts a life from the furthest
time that any clock has shown, unless two others rule that out. While two clocks are tied, the last bounds run on. A random test found that the first version, which kept the last upper
bound in a tie, could still set a life short: that bound had come from a slow answer.

With two hosts, keys live longer by the difference between their clocks. Reads still go by the guess, so one that meets such a key waits for its delete.

`TestAClockThatIsALittleWrongEndsNoLife` and `TestNoOneClockShortensALife` show it. The simulator's check of lifetimes no longer allows a wrong clock anything.
