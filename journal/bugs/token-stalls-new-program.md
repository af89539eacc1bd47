# A new program's token of all shards takes up to 5 s

Status: fixed.

The tester of [the new tokens](go-token-omits-start.md) started the inbox example on 256 shards, and its first request took 4.5 s. The example asks for a token without keys,
and on over 128 shards that waited until the client is 5 s old. In a callback, the same call held up the client's other answers for as long.

Naming the user's key in the example made the request take 27 ms, and was undone. A caller who then wrote to another user's inbox would get a token that no longer
covers its own, and could miss its earlier writes.

The token that stands for everything committed so far needs no wait, but a cookie would carry it for ever. A position for each of 1,024 shards does not fit a cookie. A time of day in the token would rest a promise on wall clocks.

**Fix.** That token now has a name for the client's start, and the session's positions. A process counts the barrier from when it first saw the name, and drops it 5 s later.
All of a client's tokens have one name, so only a process's first read under it waits for the primary. Clients and nodes of `3b92399` ignore a pair whose position is zero, so such pairs spell the name, and the format stays.
Two names in one session give way to a new one, since nobody knows which moment came first.

**Price.** The token is about 90 characters longer. A cookie keeps the name until it reaches a process that has known it for 5 s. In a large fleet that takes a few requests, since any user's token teaches a process the name.

**Tests.** `TestANewInstanceAnswersAtOnce`, `TestANamedBarrierEndsAndLeavesThePositions` and its neighbours.
