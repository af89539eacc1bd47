# Finding the way

## Problem

Callers' writes did the searching. So a search died with its call, began again for each shard, and was done by every client at once. Scouts, detours and bypasses had each
been added for one incident, and some timeouts fell between them for ever.

## The rule

A write that does not get through leaves a debt on its shard. While there is one, the router searches on its own timer, with a write whose condition cannot hold.
Nodes of every release answer such a probe. A way is any holder, since all of them forward, so the client need not learn each shard's primary.

A client cannot tell a stalled shard from a stalled forwarder, and a crowd that searches in a stall prolongs it. So the forwarder inquires once for all its clients, and tells them
whether another way could do better.

## Options

| Option | Verdict |
|---|---|
| Probes alone, at some rate of dials | The design review tried three rates. Each either missed the 10 s or let the crowd keep the cluster down. |
| The forwarder relays through another holder | Not built. A forwarder that is cut off from its region's neighbours or from other regions has nobody to relay through, and in a stall no relay helps. That leaves one cut link, which a client gets round as well. |
| The forwarder says "stay" if it hears the control store | Not built. A forwarder that is cut off from the nodes may still hear the store. Another copy's fresh read is direct evidence. |
| "Stay" binds a client for good | Only if the forwarder delivers to that primary, or hears all members and none leads. From outside, members that have stopped look just like members that only the client reaches. |
| Tell older clients to stay too, with a wait | Not built. They would obey without limit, so a wrong word would pin them. |

## A wrong guess

At first a forwarder that heard a leading primary counted as reaching it. One that answers questions and loses writes then held its clients for ever. It now counts as stalled
until it delivers.

## The search fed on slowness

The first version hung up on every way that it had not taken, and took half a second of silence for a dead forwarder however busy the nodes were. With 2,000 clients on a cluster that had
little processor time to spare, two of four starts collapsed: the clients made 500 dials a second, which kept the nodes slow. Now a connection that was greeted stays open, and any late answer
makes the client patient for 4 s. The next four starts all came up. A fault that follows a late answer can therefore cost up to 4 s more.
