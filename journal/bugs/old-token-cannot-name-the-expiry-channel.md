# An old token can no longer name the channel of expiries

Status: open.

**Found by** the tester of operations.

**How it shows.** `6e8a7280` took `__keyevent@0__:expired` for a silent channel, so `SUBSCRIBE news __keyevent@0__:expired` worked. Since `f1b2a065`, the same read-write token gets `NOPERM` for the whole command, and the program no longer hears `news`.
The tester also saw the command refused at level 4, which no longer serves.

**Cause.** That channel now shows the names of every tag, which needs the right to whole feeds. `conn.mayListen` refuses the command if it refuses one channel.

**A fix to try.** Accept the channel from a token of that release, and keep it silent.

**Test.** `TestAnOldTokenMayStillNameTheChannelOfExpiries`, which is expected to fail.
