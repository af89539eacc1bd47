# Messages from a numbered database

## The problem

A numbered database lies in one shard, and a channel in the shard of its name. Bull, bee-queue and Celery publish in the script or transaction that changes a job, and their users cannot choose the channel's name.

## Options

Only the last was built.

| Design | Why not |
|---|---|
| Log the message in the database's shard, and have a subscriber also read the shard of the database that it has selected | It is atomic. But Redis channels belong to no database, so a subscriber in another would miss confirmed messages in silence. |
| Log it there, and have every subscriber read every shard | Each server with one subscriber would read the whole cluster's log. |
| Log it there, and have the primary pass it on | It outlives the client's server. But each primary needs a durable position and ids that survive a takeover, and a shard that is down holds back another's log. |
| **The client's server publishes it after the commit, and before the reply** | Chosen |

A transaction's own `PUBLISH` is known to the server. A script's comes back in front of its reply, so a repeat after a failover returns it too. The server asks for that with a flag that an older primary ignores, so no level is needed.

## What it promises

A confirmed write's messages have been published, once. None is published for a transaction that did not run.
If the server dies between the two commits, the writes stand without their messages, and the client has no reply. If the channel's shard is down, the client gets `UNKNOWN`.
Such a call takes two commits. Two connections' messages may come in another order than their writes, and a quick read on another server may not yet show the write that a message tells of.

Database 0 still refuses these, since there a user can give the channel the keys' tag, which is atomic.
