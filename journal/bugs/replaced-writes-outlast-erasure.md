# The writes of a replaced history outlast `--erase-within`

Status: open.

It is what remains of [a wider bug](overwritten-files-outlast-erasure.md). A value in a `conflict-` or `abandoned-` file stays after its key is deleted, until the operator removes the file. `cascade status` warns of it.

Such a file is the only record of confirmed writes, so a purge that removed it would lose data that cannot be replaced. Nor can a purge remove just the lines of deleted keys.
The state keeps no trace of a deleted key, so a key that is absent may have been deleted, or may be one of the lost writes.

A node that is stopped, is not fed or has no room to rewrite a file erases nothing either, until that ends. The first runs no code, and the second has not heard of the deletion.

Test: `TestWritesThatNoCopyHasAreErasedInTime` in `internal/server/node`, which is expected to fail.
