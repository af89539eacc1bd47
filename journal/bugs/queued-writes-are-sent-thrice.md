# Writes that queued on a link were sent three times, and then failed

Status: fixed. No release has it.

**Found by** the tester of [postmarks](../postmarks.md).

**How it showed.** A gateway's link to the nodes was full. Each client set 100 keys of its own at a time, and others wrote 3,000 unrelated keys a second. In 20 s, 45 writes got `OK`, 19 `UNKNOWN` and 11 `CONFLICT`. The last release confirmed 194.

**Cause.** There were three. The primary's table took any collision for a later write of the same key. A reading of its clock that had waited in the queue dated writes too late, so that they barred the next ones.
And a write that was given up after such a refusal passed on its code, which to a client means that a condition has failed.

**Fix.** The primary remembers the latest keys exactly. A write is dated by the reading whose question was quickest. The refusal becomes `UNAVAILABLE` at once.
The same load then got 192 `OK` and no error. With small values it got 2,227, where it had 827, and the last release 2,229.

**Cost.** A node that leads shards keeps up to 200,000 hashes and times in maps, where it had 16,384 in an array.

**Tests.** `TestWritesOfOtherKeysBarNobody`, `TestAReadingThatWaitedInAQueueDatesNoPostmark` and `TestAnOvertakenWriteThatIsGivenUpReportsNoConflict`.
