# Under a crowd, writes stay late after all members resume

Status: open.

The project's crowd test found it. All three members stop for 7 s, and 5 s after they resume, fewer than 99% of writes are answered within a second.

Four causes are fixed. Clients searched during the stall, so the forwarder now [tells them to stay](../finding-the-way.md). Forwarders dropped their links after 4 s, and handed every write back
after 3 s, so the members woke to handshakes and repeats. They now keep both. The primary took one frame in each step, and [could not catch up](crowd-on-scant-processors.md).
And a member that wakes now lets few clients in for 2 s.

With the servers on three processors of a busy machine, writes were in time again 2 s after the members resumed, and none failed. Before the last three fixes it took 5 s, and about 3,800 failed. Each is one run.

What remains is that on two processors of a busy machine, the usual load alone is too much. The test then fails before the stop too. Keeping the links and writes without sharing steps did not help there.

`TestCrowdIsServedAfterAllMembersStop` shows it in some runs, and is expected to fail.
