# The archiver made its folder anew while its volume was away

Status: fixed.

**Found by** the tester of imports and restores.

**How it showed.** A volume was detached for 10 s. The segments of that time went to the empty mount point, so the archive could not be restored, though `/readyz` answered 200.

**Cause.** A write made every missing folder, and nothing looked at the archive's earlier files again.

**Fix.** The archiver must see its own [claim](../fencing-backups.md) before and after each segment, and before it begins or commits a base. Without it, it waits. A single backup checks its claim too, and fails.

**Cost.** None beyond that of the claims.

**Test.** `TestAnArchiverWaitsForItsVolume`.
