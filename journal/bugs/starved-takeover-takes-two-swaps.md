# A takeover on starved machines can take over 4 s

Status: open.

**How it showed.** `TestAStarvedMachineStillRepairsAStall` fails under seed 83, of the first 100. Every node's steps are up to 300 ms late, and the primary pauses. Writes stop for 4.02 s, and the story allows 4. No promise is broken.

**Cause.** A busy primary gets three times its longest delay, which made the wait 2.9 s. Within one region the successor then takes over and recruits in two swaps, and each of their steps is late too. The second swap cost 0.7 s.

**What was tried.** A busy secondary enlisted its recruit within a region too, and began during that wait. The story then passed all 100 seeds.
That changes every failover under overload, and it has run with neither the other stories nor real processes, so it is not in the product.

**Test.** `TestAStarvedTakeoverEndsWithinFourSeconds` replays that seed, and is expected to fail.
