# Emptied nodes founded a second cluster

Status: fixed.

The manual admitted it, and the tester of admitted faults showed it. A cluster that began with three nodes had grown to six. The store and three followers
lost their disks and started first. Four seconds later every saved key read as nil, and writes were confirmed that the repair then set aside.

The nodes took 4 s of silence as proof that no cluster existed. Nothing else told a first start from a start after a loss.

The planner now stores a first layout only after `cascade control found`. `cascade dev` runs that once for a new folder, and notes it in its settings.
The wait is gone, and so are the greetings by which old nodes made themselves known to emptied ones.

A new cluster needs one more command, and starts 4 s sooner. Existing clusters need nothing.

`TestOnlyAnOperatorFoundsACluster` and `TestEmptiedProcessesWaitForAnOperator` show it.
