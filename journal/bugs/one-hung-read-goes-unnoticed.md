# One read that hung went unnoticed while others ended

Status: fixed.

It was left over from [the fix for disks whose reads all hang](hung-read-parks-writes.md), and was not seen on a real device.

A disk counted as hung only once no read at all had ended for 2 s. So one that hung on a single place kept its primary, and the writes that needed that place failed without end.

The state now knows when each waiting read began. One that has waited for 5 s makes the disk count as hung too, until it ends. A stop still waits for that read, as the kernel would.

It costs a mutex in each read that goes to the device.

Test: `TestOneReadThatHangsIsNoticedWhileOthersEnd`.
