# A client with a timeout of 2 s never left a forwarder that was cut off

Status: fixed.

The tester of histories cut one follower off from the other nodes. Clients with timeouts from 1.5 to 3 s wrote nothing for as long as the cut lasted.

One write a second was to try another way. That turn went to the write which the forwarder had just handed back, a moment before its deadline.

Callers' writes no longer search. The forwarder says that it is cut off, and the router's own [search](../finding-the-way.md) finds another in about 3 s.

`TestEveryCallerWritesAgainWithinTenSeconds` has this timeout. The old code fails it with every follower cut off, and with one it wins the race on loopback.
