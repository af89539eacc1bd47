# Containers on one machine are one host

## Problem

`--host` defaulted to the host name, and each container has its own. So three containers on one machine could make up a sync set, which that machine's loss would destroy. They also counted as three clocks
in the vote on the time, and as each other's witnesses of a pause. A Go client in a fourth took its own clock for a second one. This was found by reading, and a test with host names of their own then showed it.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Require `--host` | Every deployment breaks, and the container's name is what people would give. |
| Use `/etc/machine-id` | An image has none, or one that all its containers share on every machine. |
| Make the kernel's boot id the default host | Half way through an upgrade, two nodes of one machine would have different hosts, where they had one. `drain --host` would need a name that changes at each reboot. |
| Put the boot id in the layout, beside the host | Nodes of `3b92399` would ignore it. They also save layouts without it, and the next start would accuse the store of having forgotten a layout. |
| Register the boot id, and let the planner give those nodes one host name | Chosen. Every rule still reads only the layout's host, also on old nodes. |

A node that is given `--host` tells no boot id. That is how `cascade dev` and the tests keep a host for each node. A node also tells its boot id in its greeting, so that a Go client knows whether it shares the machine.

## Reboots

After a reboot, the first container to return has a new boot id, and the others are still registered with the old one. That looks just like a container that has moved. Splitting them at once would let the next
one to start join the same sync set before its own registration had reached the layout. So nodes keep their common host until both machines have answered the planner, to questions from after the last change of any boot id.
A reboot then changes nothing in the layout, and a move shows within a sweep of the planner, which is 3 s in a small cluster.

## Clusters that already run on too few machines

If three containers on one machine became one host during an upgrade, their shards would never confirm a write again. So the planner at first joined no hosts that would leave a group with fewer than three.
That also let a sound cluster [shrink onto one machine](bugs/containers-share-one-machine.md), and hid from the planner that a group on two of four machines needed mending.

| Option | Verdict |
|---|---|
| No exception | An upgrade would stop all writes, seconds after the way back had closed. |
| Mark the nodes that shared a machine at the upgrade | A marked group on two machines could still shrink onto one and confirm writes, and would never be mended. Not built. |
| No exception from level 4, which a group on one machine holds back | Chosen. It stores nothing, and `cascade status` says what to do. |

A cluster that holds the level back is as safe as it was, and no safer. A new cluster is not placed until it has three real hosts.

## Price

- A trial with several containers on one machine must now give each a `--host`.
- Virtual machines that were cloned from one memory snapshot share a boot id, and need `--host` too.
- A sandbox that makes up its own boot id, as gVisor and LXC do, is not recognised. Nor are virtual machines on one physical host, or containers outside Linux. Those need `--host` to be right.
- A node that moves to another container's machine counts as a host of its own until the planner has seen its registration.

`TestContainersOnOneMachineAreOneHost`, `TestTheFirstSyncSetsAreOnThreeMachines`, `TestNodesOfOneMachineGetOneHost` and `TestAReaderKnowsANodeInAnotherContainerOfItsMachine` show it.
