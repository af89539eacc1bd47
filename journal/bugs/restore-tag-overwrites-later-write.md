# `restore --tag` destroyed writes that followed its list

Status: fixed.

**Found by** the tester of the known issues.

**How it showed.** A transaction was confirmed while the list waited for a yes. The command then undid two of its three writes, and ended well.

**Cause.** The plan's writes had no conditions. A review of the code also found that a collection's later pieces could make a deleted key anew.

**Fix.** Each key's first operation requires the version that was listed. A piece that starts a further write requires the position of the write before. At a conflict the command stops, and says whether it had changed anything. It does not make a new list by itself, even with `--yes`, since that would undo the same write.

**Cost.** A tag whose listed keys never rest cannot be put back until its writers pause.

**Test.** `TestPuttingATagBackKeepsAWriteThatFollowedItsList` and `TestALaterPieceDoesNotMakeADeletedKeyAnew`.
