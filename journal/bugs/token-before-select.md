# CS.TOKEN covered the wrong shard if a SELECT followed it

Status: fixed.

The tester of the record pipelined `SELECT 1`, `SET`, `CS.TOKEN key` and `SELECT 0` at a gateway. A read with that token in another region missed the write, 20 times of 20.

`CS.TOKEN` is worded once the commands before it have ended, and only then looked up its keys' shards. `SELECT` waits for nothing, so the database had changed by then.

The names now become shards when the command is taken. No other command that is worded later reads keys by name. That costs nothing.

`TestATokenCoversTheDatabaseThatItWasAskedIn` shows it.
