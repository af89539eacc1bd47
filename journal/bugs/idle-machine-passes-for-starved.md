# A large idle virtual machine could pass for a starved one

Status: fixed.

**Found by** reading the code that [counts stolen time](unseen-starvation.md). It has been shown only with a made-up `/proc/stat`.

**How it showed.** A machine with 64 processors that each lost 10 ms a second, and that worked for 50 ms between them, reported that it waited twelve times as long as it ran. From four times, a machine can count as fuller than its peers'.
That alone moves no shard from a primary that is on time. But a primary there that met a burst would hand over after seconds, and not 40, and other primaries would take the node for a poor recruit.

**Cause.** The ratio counts only once a quarter of the time is stolen, so that an idle machine's late wake-ups do not. But that was compared with the sum for all processors, which grows with their number.

**Fix.** One processor must have lost that quarter by itself.

**Cost.** A starved node whose threads wander evenly over many idle processors may go unseen, and then hands over after the usual 40 s.

**Since then** [the planner](../roles-by-load.md) has replaced this rule. It charges for the stolen share of all the time, which is small on an idle machine.

**Test.** `TestAnEvenFleetChangesNothing`.
