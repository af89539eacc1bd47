# Without the control store, a follower's restart stopped a healthy shard

Status: fixed.

The tester of the core took the control store down, and later restarted a follower. Writes and reads stopped until the store returned, although all three members were well.

The primary had proposed that follower during the outage, as a return to the plan or for a member that stalled for a second. A proposed joiner must be waited for until the swap is settled (S6),
so the shard had a hidden fourth member.

A joiner is now proposed, and a step toward the plan begun, only if the store has answered in the last second. Until then the primary may still drop the joiner.
A store that fails between that answer and the swap still leaves the swap in doubt, and then the wait is needed for safety.

Replacing a secondary costs one read of the store, which runs while the joiner catches up.

`TestS6NoJoinerIsProposedIntoAnOutageOfTheStore` shows it.
