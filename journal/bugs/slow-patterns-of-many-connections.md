# Slow patterns of many connections delay a server's messages

Status: open.

Each subscriber's patterns have a limit on their steps, but a shard's have none together. So some 60 connections with 16 slow patterns each can hold up every message on a channel with a long name, for about a tenth of a second.
Ordinary patterns and names come nowhere near that. [The journal on patterns](../patterns.md#many-slow-patterns) says why a limit for the shard was not chosen. The cure is to match outside the hub's lock, in each subscriber's own time.

`TestManySubscribersTogetherCannotHoldUpAMessage` shows it.
