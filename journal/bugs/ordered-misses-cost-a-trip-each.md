# After `CS.ORDER ALL`, each of a gateway's linearizable misses cost a round trip

Status: fixed. No release has it.

**Found by** the tester of gateways.

**How it showed.** With the nearest copy 20 ms away, a pipeline of 1,000 `GET`s of absent keys took 6 s, which is past stock clients' timeouts. The last release took 0.83 s.

**Cause.** Only the log dates an absent key. Since a gateway may see only the keys that it names, it searched the log once for each read.

**Fix.** The reads that share a request also share one search. The pipeline takes 0.81 s.

**Cost.** None.

**Tests.** `TestAnOrderedGatewayDatesAShardsMissesInOneSearch` and `TestAGatewayTellsWhichMissWasJustDeleted`.
