# A lock outlived its run

Status: fixed.

`TestMovingADataSet` failed once, since an export found its file still locked by the export before it. Other tests of that program start processes meanwhile.
A child shares its parent's descriptors until it runs its own program, and a lock lasts until the last of them is closed. That cause is inferred.

Closing a locked file now unlocks it first. `TestALockEndsThoughItsDescriptorHasACopy` shows it.
