# A linearizable read reused a proof from before a barrier

Status: fixed.

The tester of clients saw a pipeline find a later write and then miss an earlier one, across `READONLY` and `READWRITE`, or across `PING` after `CS.ORDER SHARD`.

A batch's plain reads share one instant, and these commands did not end it.

Every command that waits for the earlier ones now ends it. The reads behind it pay for another round.

`TestAReadSharesNoRoundAcrossAnotherCommand` shows it.
