# One job of the lowest priority kept a shard off its plan

Status: fixed.

**Found by** the tester of the fixes for load, on real processes. It came with [the rule for full machines](../whose-load-it-is.md), and no release had it.

**How it showed.** A planned primary restarted on a core that it shared with one job at nice 19. It had no seat after 170 s, although it needed 2% of that core. Release `c8817e44` gave the seat back within 70 s.

**Cause.** A node on a fuller machine never got its seat back. But that measure is the delay of wake-ups, and not the room: this node's threads waited 22 times as long as they ran.

**Fix.** Such a node is tried after twice the usual calm, so at first after two minutes. If it cannot keep up it loses the seat again, and the wait doubles as after any failed return.

**Cost.** A machine that is really full now gets its shards for a few seconds at each try. One that has room still waits a minute longer than in `c8817e44`.

**Since then** [the planner](../roles-by-load.md) has replaced this rule, and a return waits for no measure of the machine. If the job makes the host contended, the plan itself changes.

**Test.** `TestAnEvenFleetChangesNothing` has an idle node beside such a job.
