# `status` reported an outage when a primary only had no place for a client

Status: fixed.

The tester of the ports filled a primary's `--max-clients` with idle clients. Every write succeeded, and `status` said that none was taken.

An operator's command was refused like any client, and so was a new connection of the planner or of `recover`. Each took the node for silent.

They now say in their greeting that they are operators, and take the places of nodes' routers. Commands with less than the admin token have 256 of their own. A node of an older release ignores the word.

**Cost.** A node takes at most 256 commands at once that lack the admin token.

`TestStatusReachesANodeThatHasNoPlaceForAClient` shows it.
