# A node whose log was not being read stopped changing sync sets

Status: fixed.

**Found by** the tester who worked from published failure reports.

**How it showed.** With its standard error a full pipe, a primary never replaced a dead secondary.

**Cause.** Every log call wrote straight to the pipe, some of them on the goroutine that carries swaps or under the engine's lock.

**Fix.** A server's standard error, with etcd's log, goes through a queue of 1 MiB that drops what does not fit and counts it.

**Cost.** A process that is killed can lose the lines of its last moment. One that ends by itself waits up to a second for them.

**Test.** `TestServersOutliveTheReaderOfTheirLog` and `TestEveryLineIsWrittenInOrderOrCounted`.
