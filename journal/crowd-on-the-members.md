# A crowd on the members

## The problem

On [24 machines](rig-runs.md), the sync set was whole 7 to 9 s after a full power loss, and nine writes in ten failed for 25 to 85 s more.
Half a minute after the restart, the three members' machines had 2,791, 3,254 and 3,295 connections, against 668 to 877 before. That is about one more for each of 2,000 clients.
So the clients had tried every member, which is what a search does in a stall. One follower's machine had 2,420, and I did not find why.

The nodes there gave no metrics, so the causes are from the code. Tests with fake nodes show the first and the third.

- **A forwarder called a slow primary a stall.** It did so after one second without a delivery, even while it heard every member and they proved that the primary led.
  Its clients then dialled the members, and probed each on every beat. That kept the primary slow.
- **An outage used up the clients' patience.** They keep off the members until a write is 4.5 s old. When the nodes came back, every client had such a write.
- **Clients wrote through whichever follower let them in first.** Sixty forwarders each deliver seldom, and so see a stall sooner. On the way back, a client dialled up to three better ones in turn.
- **Members turned scouts away for only 5 s**, and only those that were in another line.

## The rules now

- A forwarder says that it reaches a primary which has delivered in the last 3 s, or which has its writes while every member answers. Clients sit out a stall for 4.5 s, so that delays no search after a cut.
- A write's age counts from the first notice after an outage. A forwarder that has let a crowd in gets 4.5 s, and not 2.
- A client whose reader has just let it in gives its forwarder's line 3 s more. In a crowd, it goes back from a near follower only to its usual forwarder.
- A member that a forwarder has reached in the last 3 s lets in ten scouts a second. A client in a crowd marks its dials to members so, if it has a follower. A region with no follower is not held to that.

| 40 clients, and a primary that answers all but writes | Connections to the primary |
|---|---|
| Before | 43 |
| After | Under 20, which the test asserts |

My first rule took any proof from the primary as reaching it. `TestEveryShardLeavesForwardersThatAreCutOff` failed, since its followers hear the primary and pass it no write. So the forwarder must have writes waiting there.

## The price

- If some forwarder reaches a member, and a crowd can use no forwarder at all, only ten of its clients a second get to each member. It takes a cut between those clients and every follower that works, or one that loses only the members' answers.
- Anybody can use up those ten places, since the mark comes before TLS.
- A client still dials about twelve times a second while every port refuses.

## On one machine

This is the rig of [the line](the-line.md), with 2,000 clients, 3 s without power, and a busy host. Each figure is one run.
A plain power loss does not show the fault there: the load was served after 13 s before, and 15 s after. So the members were also stopped for 0.8 s of every 0.95 s, from the 10th second to the 23rd.

| Build | The load is served again | Most connections on a first member, from the 27th second |
|---|---|---|
| Before | After 39 s; not within 34 s | 392; 704 |
| After | After 25 s; no result, since the load was not served before the fault | 164; 180 |

While the members were stopped, dials that they had not yet accepted piled up with both builds, to as many as 1,635 with the new one. Scouts are still many.

## On 24 machines

In three power losses, nearly every write was answered, where nine in ten had failed. Fourteen seconds after the first restart, no node had over 368 connections. That build had other changes too, so the gain is not this one's alone.
