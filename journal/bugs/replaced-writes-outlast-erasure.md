# The writes of a replaced history outlast `--erase-within`

Status: a limit, [stated for erasure](../../docs/capacity.md#deleting-for-good). Those files are the only record of confirmed writes, and `cascade status` names them.

It is what remains of [a wider bug](overwritten-files-outlast-erasure.md). A value in a `conflict-` or `abandoned-` file stays after its key is deleted, until the operator removes the file. `cascade status` warns of it.

**Why no fix keeps both.** A client writes a key, another history takes the shard's place, and the write is saved in such a file. The key is absent in the new history. A client then deletes it, or writes it anew.
In one run it knows of the first write, and wants it gone. In another it has read the key as absent, and tidies up or starts afresh. Every node gets the same requests in both.
In the second, the file is the only record of a confirmed write that nobody has given up, and erasing it is a loss for good. So no node may erase it in either, and only the operator can tell which it was.

Dropping only the lines that later ones in the same file overwrite would leave that case. It is not safe either: a saved log can end in writes that were never confirmed, and the file does not say which.

A node that is stopped runs no code, and one that is not fed cannot tell a deleted key from one of which it has the last copy. One with no room to rewrite a file could erase a row only together with the live rows beside it.

Test: `TestWritesThatNoCopyHasAreErasedInTime` in `internal/server/node`, which is expected to fail.
