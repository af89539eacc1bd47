# New nodes make equally busy hosts count as contended

Status: open.

**Found by** the tester of operations.

**How it shows.** Four nodes shared two processors with four busy programs, and no host was marked. When two more joined on the same processors, `status` called all four old hosts short of processor time. The primary and a secondary moved to the new nodes, which were no better off. That was so in three runs of three.

**Cause.** `Gauge.measure` starts a new host's average at zero. `follow` takes the usual strain from the averages, and for shared processors from whichever host comes last, so the older hosts stand out.

**A fix to try.** Keep one average for each set of processors, and start a new one at its first reading.

**Test.** `TestNewHostsMakeNoEquallyBusyHostContended`, which is expected to fail. It doubles a cluster of separate machines.
