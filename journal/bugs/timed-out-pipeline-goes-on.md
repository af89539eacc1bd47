# A pipeline that its client had given up went on, over newer writes

Status: fixed.

**Found by** the tester of client libraries.

**How it showed.** With no fault, a go-redis pipeline passed its timeout of 5 s. The program closed the connection and wrote newer values. The old pipeline ran for up to 6 s more, and put 12 to 248 keys back, in 10 of 10 runs.

**Cause.** A hang-up counted only after something had stood still, since a client may close its sending half and still mean its commands. Otherwise the connection ended at its second flush, and a window of many round trips had none.

**Fix.** A lane asks the kernel before each write. It stops for a reset, and for a hang-up that comes over 2.5 s after the client's last bytes. A hang-up may also come sooner, or lie behind unread input. So once a pipeline has taken a second, its replies leave before each further write, and a closed socket answers them with a reset. No key went back in the tester's four cases.

Reading all of the input ahead would show the hang-up too, but puts slow pipelines on the disk. Refusing after any hang-up would cut short a long script that `nc` sends.

**Cost.** A system call for each request of a long window. After its first second, a pipeline with more input waiting pays a flush for each write request, and its shards then move in step. Writes that start within a round trip of the hang-up [can still land](k19-pools-and-resends.md).

**Test.** `TestAPipelineStopsWhenItsClientTimesOut`, and `TestASlowPipelineOfAClientThatStillReadsRunsOnce` for the other side.
