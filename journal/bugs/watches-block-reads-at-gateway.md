# Behind a gateway, idle watches made a client's reads and writes fail

Status: fixed.

**Found by** the tester of clients.

**How it showed.** Beside 10,000 idle watches, 585 of 726 `Get`s and `Put`s got `OVERLOADED`, with no fault. Straight to a node, none did.

**Cause.** One counter limited all of a client's requests at the gateway to 8,192, and an idle watch holds its place nearly all the time. The router counted watches among its 65,536 calls in the same way.

**Fix.** Both count feeds apart. A client has as many at a gateway as on a connection to a node, from one constant. [Calls through gateways](../calls-through-gateways.md) has the options.

**Cost.** A router may hold half as many bytes again, for its feeds.

**Test.** `TestWatchesTakeNoRoomFromReadsAndWrites`, `TestStuckRequestsLeavePlacesForOthers` and `TestFeedsAreCountedApartFromOtherCalls`.
