# A confined writer could break every backup

Status: fixed.

The reviewer found it, and the testers of tokens and of tools showed it. After `cs.lput` or an import at the place 2^53, and one `RPUSH`, a backup succeeded and could not be restored.
After `cs.xput` had set a stream's last id below an entry, `XADD` counted that entry twice, and the backup failed.

`CS.WRITE` took internal commands, and those trusted their input. The wire port has to take them from any writer, for imports.

- `CS.WRITE` and `CS.READ` refuse internal commands.
- `list.save`, which every change of a list passes, stops a write that would leave a place beyond `MaxListPlace`. The bound is now 2^54, so that a backup which already has a place just beyond 2^53 restores.
- A stream's state never sets the last id below the last entry. Refusing that would have broken a live copy, which may repeat an old state over newer entries.
- The count of a stream's added entries stops at the greatest integer, where it used to turn negative.

It costs two comparisons for each change of a list.

Tests: `TestNoValueGetsAPlaceThatABackupCannotHold` and `TestAStreamsLastIDIsNotPutBelowItsLastEntry`. `TestNoAcceptedWriteStoresWhatABackupCannotHold` makes and parses a backup after each hundred of 60,000 bent requests.
