# A finished copy kept deleted values in its donor's log for a minute

Status: fixed.

The tester of the operator's tools added a node, waited until it was ready, and then set and deleted a key. With `--erase-within 15s`, the donor's log had the value after 55 s.

The log after a snapshot was held for a minute, whatever the setting, and each purge copied the held entries forward. A hold now [lasts a sixteenth of the setting at most](slow-copy-outlasts-erasure.md).

`TestNoHoldOfTheLogOutlastsTheTimeForErasure` shows it.
