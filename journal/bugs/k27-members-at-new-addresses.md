# Control members that all moved never found each other

Status: fixed.

A review of the store's operation found that members which all restart at new numeric addresses stop every failover, and log nothing.

etcd takes its peers' addresses from its own data, and changing one needs a quorum.

If `--members` has this member and most others at new addresses, it now [writes them into its folder](../members-that-differ.md) before etcd starts. Any other difference is logged with the command to run.
Each start opens etcd's file once more.

`TestMembersThatAllMoveFindEachOther` and `TestAMemberThatMovesAloneSaysWhatToDo` show it.
