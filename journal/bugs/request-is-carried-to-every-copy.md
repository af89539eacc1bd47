# A router carried a deadly request to every copy

Status: fixed.

The reviewer and the tester of limits found it, with [a read that killed each node](malformed-read-kills-every-copy.md) and [writes that hung each primary](deleted-rows-are-passed-for-free.md).
Those requests are harmless now, but the router would have spread the next such bug in the same way.

A router repeats a request wherever it may succeed, until its deadline. It did not count the servers that had failed meanwhile.

A read now fails with `UNAVAILABLE` once three nodes in a row have lost their connections while they had it. Those that had it at the same time count as one. A write fails with `UNKNOWN` once three primaries
have been replaced without answering it. The reason says so, and a router behind a gateway or a forwarder then does not try again either.

| Option | Verdict |
|---|---|
| Give up after two | A failover whose first successor dies too would fail innocent requests. Not built. |
| Send a suspect alone, to tell it from those that shared its connection | A node's death breaks every connection, so that tells nothing. Not built. |
| **Give up after three** | Chosen. A deadly request can still take three servers, and more if its caller repeats it. |

A read that has met two failures waits half a second before its next attempt, so that one fault cannot count as three. At first that was 20 ms, and a tester failed about 70 harmless reads in ten rounds by killing three followers 50 ms apart. `TestAReadOutlivesNodesThatAreStoppedInTurn` holds that case. Requests that share all three failures with a deadly one fail with it.

Tests: `TestAReadThatKillsEachNodeIsNotTakenToAll`, `TestAReadOutlivesTwoDeathsInARow`, `TestAWriteThatHangsEachPrimaryIsNotTakenToAll` and `TestARequestThatAnotherRouterSuspectsIsNotSentAgain`.
