# `CS.HOMES` held back the finished replies before it

Status: fixed.

**Found by** the tester of clients.

**How it showed.** At a gateway that heard no node, the `PONG` of `PING` and `CS.HOMES` came after 4.5 s, and not after 0.1 s.

**Cause.** That command and `CS.TAG` waited for the cluster without letting the connection's courier send.

**Fix.** They wait as every other command does. That costs nothing.

**Test.** `TestAFinishedReplyDoesNotWaitForTheHomes`.
