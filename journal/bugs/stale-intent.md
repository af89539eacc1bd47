# A suspicion that had passed blocked a recovery long afterwards

Status: fixed.

The tester of the sync set stalled a primary for a second while the store restarted. Over a minute later everything lost power, and one secondary stayed down.
The shard waited for it without end.

The secondary had saved an intent at its first suspicion, and an intent lasts as long as its epoch. A dropped invitation left one too.

A primary now swaps a sound sync set for itself once an intent is 10 s old, and a member that gives one up makes sure that the primary has it. Taking the name out of the
intent would not do, since a swap that was sent may still land, and only a later config settles it.

A false alarm now costs one swap. For those 10 s the shard can still wait for the node that is named.

`TestS10APassingSuspicionLeavesNoIntent` shows it.
