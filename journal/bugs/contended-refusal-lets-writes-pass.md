# Writes passed one that lost a contended key

Status: fixed.

The tester who followed up leads saw `OVERLOADED` for a `GETSET`, and `OK` for the `SET` behind it.

Only a refusal that came from the router held later writes back.

Now [one fence](../pipeline-order.md#one-fence) is raised from a command's result, whatever made it, and also for shed writes and aborted transactions. It costs no more than the fence.

`TestNoWritePassesOneThatNeverReachedThePrimary` shows it.
