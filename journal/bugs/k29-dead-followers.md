# Two dead followers make a rebuild ask for `--accept-loss`

Status: a limit, which [the guarantees state](../../docs/guarantees.md#when-a-loss-must-be-accepted-for-nothing).

The journal admitted it. Once a member had restarted, a rebuild of the control store could not tell who had been in the sync set, and any two silent nodes might have been.

Nodes now save their last config. If its members, and the joiners that any intent names, all answer with their disks, and too few nodes are silent to have witnessed a swap alone,
no other node can have been added. The followers then do not matter. In a group of six or more that covers two dead ones, as `TestDeadFollowersDoNotMatterWhileAMemberHasRun` shows.
Making a proposer save its own intent first would have covered smaller groups, but a primary with a hung disk could then not be replaced.

I first meant that rule for a restart of the whole group as well. But while all members are down, an operator may promote two followers with `recover --accept-loss`, and those then
confirm writes alone. If they and the store are lost, the returning members hold just what they would after a plain restart. So one member must have run throughout.
Otherwise the rebuild still asks for the flag, although it then loses nothing if no such promotion took place.

No record can close this. The members are down throughout such a promotion, so it can leave nothing on their disks, and it cannot wait for them. A record of an orderly stop is the same in both runs too.

A second reader checked this argument against the code. It holds as long as an accepted loss may promote any two nodes. There is one gap: two followers on one host cannot have been promoted together (S12), but the rebuild counts nodes and not hosts, so it asks for the flag then too. Counting hosts would have to trust that neither has had another `--host` since the last layout that is known.

The need for three disks does not end it. The operator who promotes two followers can remove the stopped members too, and that layout is lost with the store and those two.

`TestDeadFollowersDoNotMatterAfterEveryMemberRestarts` is expected to fail. `TestARebuildWaitsForTwoFollowersThatWentOnAlone` plays the run with the promotion.
