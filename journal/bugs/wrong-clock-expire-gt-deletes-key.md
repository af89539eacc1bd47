# One wrong clock let EXPIRE ... GT cut 30 days to 2 s

Status: fixed.

The tester of Redis clients restarted a secondary with its clock a year ahead, while the third node was down. `EXPIRE key 2 GT` on that node
gave 1 for keys with 30 days left, and they were gone 2 s later. `TTL` there gave 0.

The node that took the command compared the two deadlines by its own time, and the primary then counted the 2 s from the right one.

The node now only guesses the time. It sends the window of times in which its decisions stay the same, on the check of the key's version. The primary
fails the write outside that window and tells its time, and the node starts over with that. While a node's vote is tied, `TTL` asks the primary for the time too.

| Option | Why not |
|---|---|
| Send the deadline that was compared | The wrong clock would then set it. |
| Teach the primary `GT` and `LT` | The reads of a transaction would still be worked out by the wrong time, and an old forwarder refuses an unknown condition. |

A wrong guess costs a second round trip. A primary of an earlier release ignores the window, and behaves as before.

`TestOnlyThePrimaryJudgesTime` shows it.
