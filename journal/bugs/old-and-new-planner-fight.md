# An old and a new planner undid each other's groups without end

Status: fixed.

**Found by** the tester of upgrades.

**How it showed.** A cluster on an outside etcd had two planners, of which one was upgraded from `3b92399`. They stored about seven layouts a second, shards moved to and fro, and `cascade waves` gave no wave. They fought over the hosts of containers in the same way.

**Cause.** The new planner closed a group whose second region was one machine, and joined the hosts of one machine, at any level. The old one undid both.

**Fix.** Until level 2 is needed, the planner leaves such groups as they are. On an outside etcd it also leaves a node the host that it has under its own name. It undoes neither if the planner of `c8817e44` does them, so it rests beside both releases. [The rules on hosts](../hosts-that-count.md) wait for level 4.

**Cost.** A cluster that is held at level 1 goes without those two repairs, as it did before its upgrade began.

**Test.** None is left, since [no planner of level 1 runs beside this one](../one-level.md) any more.
