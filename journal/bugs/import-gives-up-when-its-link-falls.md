# `import` and `restore` gave up when a fast link suddenly became very slow

Status: fixed.

**Found by** the tester of [the fix for slow links](import-collapses-on-slow-link.md), of which it is what is left.

**How it shows.** The link falls to 1 Mbit/s in the middle of a load. The command fails after a minute, although a load that starts on such a link finishes. Nothing is lost, and it can be resumed.

**Cause.** Up to 2 MiB is on its way, and all of it arrives too late. Sending it again in smaller steps can take longer than a batch may try.
The router also took the silent connection for a dead way, and sent each write again by another.

**Fix.** A bulk write may still start for only 3 s, but its call stays open until the node has answered or the connection has ended, and the router does not repeat it meanwhile.
So its bytes count against the window for as long as they are in the link. At 1 Mbit/s, 12 MB then took 108, 108 and 115 s with the cluster's start, and 13 to 16% of the bytes were sent twice.

**Cost.** If a node freezes, the batches that it holds wait for their connection to end, which takes 4 s.

**What failed.** A lower ceiling would slow every load across regions. Letting a batch start again under a new request id, for as long as others of its round are confirmed, was tried.
The load went on for over two minutes and then failed all the same, in four of four runs at 0.8 and 1 Mbit/s. A batch again had a whole minute in which none was confirmed.
Pausing until the link has drained was tried too, by a question to the same node after each late attempt. The load still failed, and its trace showed why.
A lone batch of 200 KB takes 1.6 s at 1 Mbit/s, yet about every second one missed its 3 s and kept the link busy for 4.5 s. By the router's code, it takes the silent connection for a dead way, and sends the write again by another.
Sending the repeat only to the primary, after that pause, passed four of six runs with a full window, in 95 to 115 s. Neither change was kept.
Splitting a late batch is not safe, since its halves need new request ids, and the whole could then land after a later line's write.

**Test.** `TestAnImportOutlastsAFallOfItsLink`. Its first form allowed 90 s for rows that the link needs 96 s to carry, so no fix could have passed it. It now allows three minutes, and compares the rows.
