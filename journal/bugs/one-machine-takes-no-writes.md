# A group whose containers come to share one machine takes no writes

Status: open.

**Found by** the comparison of the manual with its earlier promises. It is the cost of [the fix for a loss](containers-share-one-machine.md). Release `c8817e44` went on, and `status` warned.

**How it shows.** At feature level 4, a scheduler brings all of a group's containers onto one machine. Its shards take no writes until the planner or the operator has given the group another machine. On two machines, a group that four hosts have served [waits too](two-hosts-take-no-writes.md).
A group that is on one machine before the upgrade holds level 4 back instead.

**Why no fix keeps both.** That release promised both that such a group goes on, and that no write is confirmed on one machine. With one machine, a write is either refused or is lost with it. The wait loses nothing, so it was chosen.
A `--host` of its own for each node is the operator's word that the risk is wanted.

**Test.** `TestAGroupThatComesToShareOneMachineTakesWrites` is expected to fail. It requires that writes resume once the nodes are on three hosts again.
