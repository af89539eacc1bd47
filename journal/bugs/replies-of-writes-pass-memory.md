# The replies of pipelined writes took a server past its memory

Status: fixed.

**Found by** the tester of limits.

**How it showed.** One client pipelined 700 `LPOP`s of 900 KB values at a gateway of 256 MiB, which passed 512 MiB before it sent the first reply. A container would have killed it, and the popped values would have been lost. Scripts that return large values did the same.

**Cause.** A flight takes up to 1,000 writes, and keeps every reply until its last write has ended. Only the answers of reads were counted.

**Fix.** A write's replies take a lease as a read's answer does. Without one, the rest of the flight waits until they have been sent. The gateway now grows by 3 to 5 MiB.

**Cost.** Replies of up to 4 KiB a request are not counted, so ordinary pipelines pay one comparison.

**Test.** `TestPipelinedPopsStayNearTheirClient`.
