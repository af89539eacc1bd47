# A frozen primary confirms a write whose loss has been accepted

Status: a limit that [no store survives](../../docs/guarantees.md#what-no-store-survives).

The journal admitted it, and the tester of admitted faults showed it. A primary freezes, clocks and all, with a write on three disks and both acknowledgements on their way. The secondaries are destroyed.
An operator wrongly gives `--members-stopped`, and promotes a follower. The primary wakes, and tells its client that the write is saved.

No fix exists. Whatever a primary checks, there is a last check before it sends its answer, and in a run without faults that check must pass. In a second run everything is the same up to that moment. Then the
machine stops, or the network holds the answer, for as long as the recovery takes. The recovery cannot wait for this primary, since its purpose is to go on without it. So the answer
arrives after the write has been given up. A lease or a further round only moves the last check. A client could ask again, and the answer to that can be held in the same way.

A second reading found one way round, for some clients. If `recover` waited out the longest call, 60 s, before it promoted a copy, every Go client whose own clock runs would have given up by then.
That would add a minute to each such outage and save no write, since it only turns this answer into a timeout. A Redis client has no deadline, and one on the frozen machine has no clock, so the bug would stay.

The write had committed before the recovery, so it is among those that `recover` shows as lost. A write that starts later cannot be confirmed like this, since it needs new acknowledgements from members that are gone.

A third reading checked this against `commit` and `answer` in the sync set. An answer needs an acknowledgement from every listed member, and nothing after it, so the argument holds.

`TestAFrozenPrimaryConfirmsAWriteWhoseLossWasAccepted` shows it with a paused process. A primary that finds its machine to have been away first confirms its config, and commits nothing.
