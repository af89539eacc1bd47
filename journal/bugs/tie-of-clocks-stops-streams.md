# While two clocks disagreed, no stream took or delivered an entry

Status: fixed.

A tester found it, with one host of three down and a clock 2 s off. `XADD`, `XREADGROUP` and `XGROUP` got `OVERLOADED shard 0 sets no lifetimes`, as did `HSETEX` with no lifetime and `HEXPIREAT` a day away.

The primary took every writing command that may use the time for one that starts a life.

A command is now stopped where it works out a deadline, and only if that is relative, or lies between the two clocks. Streams and `TIME` take the earlier clock meanwhile, since an id could never come back from a wrong later one.
A flag for each command was not built, since the next command could forget it.

Such a command is now refused in its evaluation and not before. So a series that has one in its middle ends with `UNKNOWN`, as one with a script did already.

Test: `TestATieOfClocksStopsOnlyTheCommandsWhoseLifetimesDependOnIt`.
