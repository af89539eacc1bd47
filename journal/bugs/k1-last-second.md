# A restored member can lose the last second of writes

Status: open.

The manual admitted it, and the tester of the admitted limits showed it. A member's volume is restored in place from a snapshot, and it starts while both other members are down.
If all that it lacks was committed in the shard's last second, it takes over, and those writes are lost.

Witnesses hear of a commit only after the client.

`TestS13TheLastSecondHasWitnessesToo` shows it.
