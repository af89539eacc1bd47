# A transaction counts a script's text for each call

Status: open.

**Found by** the tester of queues.

**How it shows.** BullMQ's `FlowProducer.add` of 160 small children gets `TOOLARGE`, and writes nothing. One of 130 works. `FlowProducer.addBulk` of 200 jobs is refused too.

**Cause.** BullMQ sends one `EVALSHA` for each job, in one `MULTI`. The server sends the script's whole source, about 27 kB, with each call, so the write passes 4 MiB.

**No fix has been tried.** A write could carry each source once, which needs a feature level. Larger flows would then meet [the limit on commands](transaction-ends-at-1000-commands.md).

**Test.** `TestATransactionPaysOnceForAKnownScript`.
