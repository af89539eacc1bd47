# The test of floods forbade a handover that the manual promises

Status: fixed.

**Found by** CI, on a host that answered a seventh of the usual writes. `TestFloodThroughRESP` counted 16 takeovers, 57 s into its floods, with the reason "the primary asked for it".

**Cause.** The test floods one primary for at least 45 s without a break, and allowed no takeover. But [a primary that is busy for 40 s](../../docs/failures.md) while a secondary is not must hand over.
On a quick host the floods never make it 50 ms late, so the two did not meet.

No log said which rule had asked, so the cause of that run is inferred. With the primary on two processors, of which bursts took 73%, the rates were those of the failed run.
It was busy from about 12 s, and the test failed in the same way at 52 s, with the rule for full machines switched off. In 219 s of runs with that rule on, the primary never saw an emptier machine.

**Fix.** A primary logs which of the two rules makes it hand over. The test allows one takeover for each shard, and only if the primary has logged the rule of 40 s at least 40 s into the floods.
The flooded node is then a saturated secondary, which may be replaced. The test sends the interrupted mix, unless it was the first, and the remaining ones to a new cluster. It looks at the counts after each mix, at the request of its second reader. The workload and every other limit are as they were.

**What failed.** A rest of 4 s between the mixes changed the test's timing, and did not help on a yet slower host, where the first mix alone kept the primary busy for 40 s.

**Cost.** None.

**Test.** That test.
