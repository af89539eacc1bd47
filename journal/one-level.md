# One form of each rule

## The problem

Release 6e8a7280 could run beside two earlier ones. So 91 lines in 63 files named one of four feature levels, and three wire versions were spoken.
The rules for proofs after a restart of the control store had two forms, and so had a gateway's check of the time, whose older one [gave wrong answers](bugs/gateway-trusts-a-shared-clock-below-level-4.md).
A quarter of the simulator's random runs began with rules that no new cluster used. Each change to a takeover had to be right in both forms.

## The rule

A release runs beside the one before it, and no other. It opens the stored data of all. `shard.OldestLevel` is the last release's level, and no rule has a form below it.

Fixtures came first, since none held a collection, a home, a kept reply or an archive. Those of c8817e44 and 6e8a7280 were written by their own binaries, and take 300 KB each.

There is no new wire version. Between nodes the cluster's level says what may be sent, and a client's greeting has a level of its own. A version would have been a second
number for the same fact, and a test on every message.

## A cluster that is still below level 4

Its nodes are safe beside older ones in any case, because the handshake refuses those. The question was how it gets to level 4, and what an operator sees who did not read the steps.

| Option | Result |
|---|---|
| Each node raises its own folder as it starts | The least code. But the first node of a mistaken rolling upgrade closes its own way back, a hold is ignored, and a group on one machine stops taking writes without a word. |
| The usual two steps, with nodes that wait | The first step needs every node to answer, which a waiting node does not. One dead machine would also keep the whole cluster down. |
| The planner raises it once no older node answers | It would rise as soon as the control members had started, before any node had told its machine. |
| **Nodes register and wait, and the planner raises it in one step** | One step is enough, since no node serves before it has saved the level. Until then the old binary runs on every folder. |

The first three were judged on paper. With the last, the planner changes nothing else in such a layout, and logs what it waits for in the words of `cascade status`. It does not wait for a silent
control member, or for a node that is dead or being removed. A node does not ask for those reasons itself, since that reads every registration.

A store that must be rebuilt is the exception, and the first design missed it: `cascade recover` needs running nodes, and the fixtures all start that way. There a node raises its own folder,
and the rebuild takes the level from the nodes.

## What a new level uncovered

The planner capped the needed level at 3 for a group on one machine. That was harmless while 4 was the newest, and could have lowered the need of a cluster on its way from 4 to 5.

Three cases and one property of `SettleHosts` had only ever run on a layout without a level, and so tested the rule of level 3. They now require that each machine is one host, with no exception.

## What stayed

- Four tests of a client's own level, so that Go clients of c8817e44 keep working. Refusing them would have taken as many lines, and gained users nothing.
- The field that makes a layout unreadable to 3b92399, whose commands would otherwise drop its homes. It no longer depends on the level.
- The user agent of calls to the control store, which a member of 6e8a7280 demands.
- The numbers of all messages, and every reader of stored data. A folder's label keeps format 1 until the node saves a level.
