# The files in `overwritten/` outlast `--erase-within`

Status: open.

A review of the manual found it. A node saves a copy of another history to `overwritten/` before it replaces it. A value in such a file stays after its key is deleted, until the operator removes the file.

Letting a purge remove them is a few lines, and was rejected. A `conflict-` or `abandoned-` file may be the only record of confirmed writes. An `uncompared-` file usually is not, but the node cannot tell, and `cascade status` does not name it, so nobody may have looked.
A fix has to report those files first, or prove that the other copies have their entries.

A node that is stopped, is not fed or has no room to rewrite a file erases nothing either, until that ends. A stopped node cannot be helped.

Test: `TestTheLogOfAnUncomparedCopyIsErasedInTime` in `internal/server/node`, which is expected to fail.
