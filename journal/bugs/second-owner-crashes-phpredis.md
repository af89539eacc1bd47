# With two owners, a node that was cut off sent phpredis to a stand-in that it did not know

Status: fixed.

**Found by** the tester of [the fix for dead refuges](refuge-is-a-dead-node.md), which caused it.

**How it showed.** On six machines with two shards, a PHP program's owner was cut off, and the program crashed. Either the other owner had died after the program began, or it had restarted before.

**Cause.** The node named the other owner's stand-in whenever it had last found that owner silent. A map from before the death lacks the stand-in. And only requests caused probes, so an idle node never learned of the restart.

**Fix.** A client is sent to a stand-in only if it connected after the owner's last answer. And a node probes such an owner each second until it answers.

| The other owner, one run each | Before | Now |
|---|---|---|
| Dies after the program began | A crash | Exceptions while the cut lasts, since no node of its map can serve |
| Has restarted before | A crash | It writes again |
| Is down when the program begins | It reads again | It reads again |

**Cost.** One probe a second for each silent owner that a node might name. A program that took its map during that owner's restart has only the stand-in. It now [crashes](drain-crashes-phpredis.md) at a later cut even if it had left the node idle, as it already did otherwise.

**Tests.** `TestAClientFromBeforeAnOutageIsSentToNoStandIn` and `TestARefugeThatHasComeBackUnaskedIsNamed`.
