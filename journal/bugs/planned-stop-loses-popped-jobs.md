# A planned stop of a gateway lost Celery's tasks

Status: fixed.

**Found by** the tester of applications.

**How it showed.** In 73 restarts of a gateway under four workers, 14 of 25,308 tasks never ran and were nowhere in the broker.

**Cause.** A worker pops on one connection and records the task on another. The gateway finished a pop that was under way, but had already closed the other connection.

**Fix.** A server [stops its blocking pops first](../popped-values.md#in-a-planned-stop), and its other commands half a second after the last pop.

**Test.** `TestAStoppingServerLetsAWorkerRecordItsLastJobAndPopsNoMore`.

**Cost.** A server that is handing out jobs stops half a second later, within the same deadline.
