# A takeover on starved machines could take over 4 s

Status: fixed.

**How it showed.** `TestAStarvedMachineStillRepairsAStall` failed under seed 83, of the first 100. Every node's steps are up to 300 ms late, and the primary pauses. Writes stopped for 4.02 s, and the story allows 4. No promise was broken.

**Cause.** A busy primary gets three times its longest delay, which made the wait 2.9 s. Within one region the successor then took over and recruited in two swaps, and each of their steps was late too. The second swap cost 0.7 s.

**Fix.** A busy secondary [enlists](../one-swap.md) its recruit within a region too. Any secondary that enlists begins during a busy primary's grace, and waits longer for the recruit by its own slack.
It proposes no sooner than before. A joiner holds back acknowledgements only once it is proposed, so a primary that was only late loses no commit to it.

The simulator's check of S7 now lets a node that has [lately](../simulator.md#the-check-of-takeovers-that-add-members) been busy add members within a region. A first trial had dropped that clause for every node.

**Test.** `TestAStarvedTakeoverEndsWithinFourSeconds` replays that seed.
