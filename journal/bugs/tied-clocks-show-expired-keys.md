# While two clocks disagree after a pause, an expired key is still there

Status: open.

**How it shows.** A primary hears only one other host. Its machine is paused with its monotonic clock, and wakes with its wall clock right. The other host's wall clock is behind, because it was wrong before or stopped in the same pause.
A key whose time came in the pause then lives until the slow clock shows its deadline. On real processes, a key with a life of 2 s was read 8.5 s after it was set, by a plain `GET` on both nodes and a gateway, and by the Go client.
In the simulator, an increment counts on from its old value. Only one wall clock is wrong, so W1 and W3 cover the case.

**Cause.** A life ends only once two clocks have shown its deadline. A read waits for the later clock too, but only for `firstVoteWait` after a stop was found. [The rule on ties](tied-clocks-shorten-lives.md) refuses only the writes that start a life.

**What a fix would be.** During a tie, refuse each read and write that meets a key which only one clock has shown to be due. The two hosts cannot tell this case from one in which the primary's clock was set ahead.
So with a host down and a clock a year ahead, no key that has a lifetime could be read. Today those keys are served, and end on time.

**Test.** `TestW1AKeyThatCameDueIsAbsentWhileTwoClocksDisagree`.
