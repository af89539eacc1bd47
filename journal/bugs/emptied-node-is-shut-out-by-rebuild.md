# A rebuild shut out a node that had lost its disk with the store

Status: fixed.

**Found by** the tester of recovery.

**How it showed.** The operator emptied the store once more, as the manual says. The emptied node then never answered and logged nothing, and `recover` demanded `--accept-loss`.

**Cause.** The node had taken the id that the first empty store drew. A rebuild records only the last such id as superseded.

**Fix.** A folder gives up its id if the store has placed another cluster, and the folder has no file for a layout, a seat or an intent. A file that is damaged or unreadable counts as present, since a bad `layout` and a wrong `--control` must not erase a copy. A node that waits for such a store now logs why.

**Test.** `TestANodeThatLostItsDiskWithTheStoreJoinsTheRebuild` and `TestAFolderWithADamagedLayoutHasBeenPlaced`.
