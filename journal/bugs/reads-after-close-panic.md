# Reads after Close crashed the client's program

Status: fixed.

**Found by** the tester of the Go client.

**How it showed.** Handlers went on reading after `Close`. Once they had asked for about 512 keys in a group that the client had never read, the process died of a nil pointer, in 3 runs of 3.

**Cause.** The router ended such a call with `ErrClosed`, and then still counted it toward the group's turn. The end of a turn looked at the group's reader, which only a started read chooses.

**Fix.** A closed router ends a call before it does anything else for it. The count of busy groups also passes over one with no reader.

**Test.** `TestReadsAfterCloseFailHoweverManyTheyAre`.

**Cost.** One more atomic load for each call.
