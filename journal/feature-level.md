# The feature level

What this says of releases before 6e8a7280 has since [been deleted](one-level.md).

**The problem.** New kinds of message, entry and layout field need to know that no older program will meet them. All there was was one flag, `Layout.Upgraded`,
which could fall again and refused nobody. Three releases could run together, and about 50 files made allowances for that. A planner or command of an older
release dropped the layout's fields that it did not know, so a second key kept them, and the next writer put them back.

**The decision.** One number, which only rises, and below which programs are refused. Only the last release may run beside this one. Wire versions 1 and 2 went with that.

## Who raises it

| Option | Why not, or why |
|---|---|
| An operator's command | Everyone must remember it, and a cluster whose operator forgets lacks the fixes that wait for the level. |
| By itself, with no hold | The last restart would close the way back within a second. Leaving one member old is a hold of a kind, but never tries that member. |
| By itself, with a hold (chosen) | The hold is a key of its own. In the layout, a planner of 3b92399 would drop it. The price is that an emptied store forgets it. |

## Two steps

The first design raised the level once every registration supported it. But a node that is cut off from the store, or down, has not marked its folder by then.
Its peers send it new entries, an operator starts the old binary on that folder, and that reads them as damage. And a registration does not show that a node has just
gone back, since a placed node starts without the store. So the layout first *needs* the level, everyone marks its folder and says so, and only then is the level used.
A process that went back in between is refused, and holds the level until it is upgraded. The price is one more registration of each node, and that a node which is down holds the level back.

Members are asked as they run, and do not register, since a key would outlast a return to the old binary.

## Refusing a release that knows no levels

Nothing can be added to 3b92399, so each refusal had to be made of something that it already stops at.

| Where | Chosen | Rejected |
|---|---|---|
| A node's folder | Format 2 of the label, written only at the rise | Format 2 from the first start, which would close the way back |
| The embedded store | A member refuses transactions whose user agent is not this release's. The old program prints our words. | The `doubt` key also carries our words, and works in any etcd. But the old program then advises `cascade recover`, and its `recover` would rebuild the store. |
| Any etcd | The stored layout gives `upgraded` as a string, so the old program cannot decode it, and so cannot store one. The change key is left empty at the rise, or an old planner would follow by changes. | Putting dropped fields back, as before. Nodes see the layout without them first. |
| A member's folder | `identity.marks` becomes a link to a directory, which the old member cannot read. It exits before it touches anything, but says only "is a directory". | It treats any file that it can read and finds wrong as a copy, and sets the data aside. A spec that it cannot decode stops it only after it has joined Raft and recorded a restart. |
| An old copy of a node's folder | Greetings carry the level, and nodes refuse a peer below it. | |

Because of these, a layout at level 1 has no new field, and one at level 2 is out of the old release's reach. The second key could go.

The first fence of a member's folder was a plain directory. A restore of an earlier backup over the folder then failed at that name, and making it took two steps. A link is renamed into place, and rsync replaces it.

## Never falling

A rebuild may begin from a layout older than the rise. It takes the highest level of any node that answers. A node keeps its level in its label and not in its layout, and
gives it in each registration, so the planner also restores a level that only a late node knew, or that an old `recover` dropped in an emptied store.
That was tried with a stock etcd: the old `recover` reset the store, the planner put level 2 back, the old command stopped at the layout, and the new one finished without loss.

## What stayed

Code that reads what 99a3844 and 7647529 stored: configs without witnesses, layouts without a policy, folders without seats or marks, empty restore locks.
The kinds `Proof`, `WantProof` and `Testimony` still decode, since a node of 3b92399 sends `WantProof` to a peer whose version it does not know yet, and an unknown kind drops the rest of the frame.
An unfinished restore of those two releases is refused, where it was resumed.
