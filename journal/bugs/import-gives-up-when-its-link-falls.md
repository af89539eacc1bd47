# `import` and `restore` can give up when a fast link suddenly becomes very slow

Status: open.

**Found by** the tester of [the fix for slow links](import-collapses-on-slow-link.md), of which it is what is left.

**How it shows.** The link falls to 1 Mbit/s in the middle of a load. The command fails after a minute, although a load that starts on such a link finishes. Nothing is lost, and it can be resumed.

**Cause.** Up to 2 MiB is on its way, and all of it arrives too late. Sending it again in smaller steps can take longer than a batch may try.

**What is left.** A lower ceiling would slow every load across regions. Letting a batch start again under a new request id, for as long as others of its round are confirmed, was tried.
The load went on for over two minutes and then failed all the same, in four of four runs at 0.8 and 1 Mbit/s. A batch again had a whole minute in which none was confirmed.
Pausing until the link has drained was not tried. The pause cannot tell a slow link from an outage, so it would use up part of the minute for which a load waits one out.

**Test.** `TestAnImportOutlastsAFallOfItsLink` is expected to fail.
