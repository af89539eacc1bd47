# A folder that was restored with rsync counted as intact

Status: fixed.

The tester of libraries and tools restored two members with `rsync -a --delete`, and started them before the third. Neither noticed, and 50 confirmed writes were lost.

rsync leaves alone what has not changed, and none of the files whose identity a boot recorded changes while a node runs.

A boot now records the log's head too, which changes with every sync. It takes the unused high half of the boot's number, so the file keeps its format.
A restore that writes into the existing files, as `rsync --inplace` does, is a rollback in place, and only witnesses can catch it.

It costs nothing. `TestARestoreOfOnlyTheChangedFilesIsNoticed` shows it.
