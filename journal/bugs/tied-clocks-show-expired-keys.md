# While two clocks disagreed after a pause, an expired key was still there

Status: fixed.

**How it showed.** A primary heard only one other host. Its machine was paused with its monotonic clock, and woke with its wall clock right. The other host's wall clock was behind, because it was wrong before or stopped in the same pause.
A key whose time came in the pause then lived until the slow clock showed its deadline. On real processes, a key with a life of 2 s was read 8.5 s after it was set, by a plain `GET` on both nodes and a gateway, and by the Go client.
In the simulator, an increment counted on from its old value. Only one wall clock was wrong, so W1 and W3 covered the case.

**Cause.** A life ends only once two clocks have shown its deadline. A read waited for the later clock too, but only for `firstVoteWait` after a stop was found. [The rule on ties](tied-clocks-shorten-lives.md) refused only the writes that start a life.

The two hosts cannot tell this case from one in which a clock was set ahead. So no answer is right in both.

| Option | Verdict |
|---|---|
| Go by the earlier clock, as before | It shows expired keys, and says nothing. |
| Go by the later clock | One that is a year ahead would delete every key that has a lifetime. |
| Let the request wait for a third clock | A tie can last for days. The waiting requests would take the places of those for other keys. |
| Refuse what depends on which clock is right | Chosen. A clear refusal is better than a silent wrong answer. |

**Fix.** `walltime.Tie` gives the time that the later clock shows. A key that is due by then, and not for certain, is disputed. The one read path refuses it with `STALE`, and the primary's admission with `OVERLOADED`.
That covers scans, transactions, both Redis ports, the gateway and the Go client. The reason names both hosts and the gap, and `cascade status` says the same of each tied node. It needed a field of its own, since two clocks that drift apart each report no skew.
A deadline that the last agreed time has passed is certain, because a monotonic clock can stop but never runs ahead. Such a key is deleted on time, as before.

**What the first version missed.**

- It counted the votes, and saw a tie only if there were two. On real processes the secondary still showed the key, 3 s after its deadline. The third host had died just before the pause, and by a clock that had stood still its last answer was young.
  It outvoted the one right clock for 5 s. Now a clock that gets ahead of the vote is tied with it until another host has answered since, and the node pings for that at once.
  Pinging every peer on any tie was tried first. It also asked hosts that had no vote, which a tie of two does not need.
- A Redis port pools the writes of different connections, so one client's key would have failed the others' writes. They now try again by themselves. That also held for the older refusal of lifetimes.
- A router repeated a refused read for its whole timeout, and took the node for one that serves nothing. A Go client behind a gateway gave up first, with `UNAVAILABLE` and no reason. A router now passes the refusal on after a second, unless another node has yet to answer. Without that exception, one tied follower failed a read that paused members answered a second later.
- A write can give a key a disputed deadline, as a time of day, and then look at it. It is refused too.

**The price.** With one host down and a clock far ahead, keys with a lifetime are unreadable until a third host answers or the clock is mended. With a clock a year ahead, that is all of them. They used to be served, and to end on time.
They cannot be deleted either, since a delete says whether the key was there. A plain put replaces one. In a cluster of only two hosts, only mending the clock helps.

What shares a request with such a key is refused with it: a scan's page, a batch, a transaction, and the commands of one pipeline that travel together. During a tie, so is a write that looks up over 64 MiB.
In a healthy cluster, a clock that steps ahead causes a tie of one round trip, which the clients' own repeats usually cover.

**Test.** `TestW1AKeyThatCameDueIsAbsentWhileTwoClocksDisagree` and the other stories of its file. On real processes, `TestAKeyThatExpiredInAPauseIsNotShownWhileTwoClocksDisagree` and `TestTwoClocksThatDisagreeNeitherShowNorEndADisputedKey`.
The simulator used to check that no write uses an expired key only while every clock was right. It now does with one wrong clock too, less the 0.5 s within which clocks agree. Its reads do not follow R5, so only real processes test those.
