# How clients reach the nodes

## The question for separate machines

An app server talks to every group, so a packet holds one read, and packets set the cost. Loopback hides most of a packet's cost, so one machine cannot rank the ways to fill them.
Which of these takes the fewest cores, the clients' included? What does each add to a read, and how many reads does one frozen machine delay?

1. Direct connections to nodes of 86 shards, several on a machine.
2. The same nodes behind a pool of gateways in each region.
3. One connection for each machine. It is built as one node for each machine, with the shards of all the nodes that it replaces.
4. Those large nodes behind gateways.

Four groups' load is the least at which the third differs much from the first, and a group needs 63 hosts.
