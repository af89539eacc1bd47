# A rebuild trusted a folder that its node had left

Status: fixed.

The tester of recovery moved nodes to new disks, and after a power loss started them from the old ones. `cascade recover` dropped everything since the move, and said "without loss".

A folder knew only that it had lost nothing itself. The config that named a later boot was gone with the store.

Each node now saves, in the file `seats`, the boots that its shards' configs have listed, and the last epoch in which each of its own copies was complete. A copy counts as a lost disk
if any copy remembers a later config with a boot of its node that the folder never had. Some node that saw such a config must answer.

While the store is in place, a folder also finds out by itself: the last registration of its node has a boot that it never had. It is then no witness until it has caught up.

It costs every node of a group one small write, 50 ms after a sync set changes.

`TestFoldersThatTheirNodesHaveLeftCountForNothing`, `TestAFolderThatWasLeftIsNoWitness` and `TestWhatACopyCannotShowDoesNotCount` show it.
