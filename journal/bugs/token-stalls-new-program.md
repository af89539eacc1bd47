# A new program's token of all shards takes up to 5 s

Status: open.

The tester of [the new tokens](go-token-omits-start.md) started the inbox example on 256 shards, and its first request took 4.5 s. The example asks for a token without keys,
and on over 128 shards that waits until the client is 5 s old. In a callback, the same call holds up the client's other answers for as long.

Naming the user's key in the example made the request take 27 ms, and was undone. A caller who then wrote to another user's inbox would get a token that no longer
covers its own, and could miss its earlier writes. A token that says "since my start" needs a new format, which released clients and nodes refuse.

The token that stands for everything committed so far needs no wait. But the first release refuses it, and a cookie would carry it for ever. A name inside it would end that, since a process that first saw the name
5 s ago may drop it. That has not been built.

Name the keys where one token need not cover others, or call `Token` once before serving.

`TestANewInstanceAnswersAtOnce` is expected to fail.

**A way that needs no new format.** Clients of `3b92399` read the token that stands for everything committed, and ignore a pair whose position is zero. So a few such pairs could carry the name.
That ends the wait, but a cookie keeps its name until it meets one process twice, 5 s apart. Among 3,000 app servers that is about 70 requests, each of which waits for the primary. It has not been built either.
