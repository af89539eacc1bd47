# A moved container, or a rebuild, gave machines the wrong hosts

Status: fixed.

**How it showed.** Six containers ran on four machines, each under a boot id of its own, and a random test moved containers in the planner alone.

- When one container moved to another's machine, all nodes of both machines became one host until both had answered, and for good if the old one was dead. If that would have left a group with under three hosts, the new machine was split in two, so that a sync set could have two members on it.
- A move could leave a group with two hosts, which the planner is meant to prevent.
- After a rebuild of the control store, the containers of one machine were separate hosts until each had registered again: for 0.3 s if all ran, and for as long as the one that named the host was down.
- In a group with too few machines, each new planner changed the hosts and changed them back.

**Cause.** A silent machine followed any machine that had a node of its host, as after a reboot. A node's own host name was exempt from the rule on three hosts. And a node that was not registered did not count at all.

**Fix.** Two boot ids are taken for one machine only if all their nodes have the same host in the layout. A node that has yet to register counts as a silent machine of its host.
A group takes all its new hosts at once if they are three. Only a name that was given with `--host`, or by two nodes, can take its third host.

**Cost.** While a machine that is kept as several hosts reboots, its nodes can change hosts. `cascade status` already warns of such a machine.

**Test.** `TestMovesOfContainersKeepEachMachineOneHost`, and four cases of `TestNodesOfOneMachineGetOneHost`.
