# After `CS.ORDER ALL`, a gateway's pipelined reads saw a later write and missed an earlier one

Status: fixed.

**Found by** the tester of clients.

**How it showed.** A writer set A and then B. A reader of the same gateway pipelined `GET B` and `GET A`, and got 9 and then 8. With followers that were held for 7 ms now and then, 122 of 21,296 pipelines did.

**Cause.** The gateway's quick path for reads sends them all at once, and compared their positions only within a shard.

**Fix.** In that order it now stops at a read which is behind the session, as a node does. That read and those behind it are made again.

**Cost.** Such a repeat, only after `CS.ORDER ALL`.

**Test.** `TestAnOrderedGatewayRepeatsAReadThatAWriteHasOvertaken`.
