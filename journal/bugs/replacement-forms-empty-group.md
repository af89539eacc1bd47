# A dead machine's replacement went into a new, empty group

Status: fixed.

The tester of the operator's tools replaced one of three machines, each with two nodes. The new nodes formed a second group, and the shards never got their third host.

The silent nodes made up the numbers, and counted as hosts. Afterwards nothing closed the empty group.

A group is now judged by its nodes that answer, gets what it needs before another forms, and gives no node that only the silent make spare. An empty group is closed when no other runs. A group may so form later than the count alone would allow.

`TestAReplacementFormsNoGroupWithTheDead` shows it.
