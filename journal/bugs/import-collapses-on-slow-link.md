# `import` and `restore` failed on a slow link

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** At 10 Mbit/s, an import of twenty 1 MB values sent 77 MB and failed after a minute, against a healthy cluster. Small rows failed at 2 Mbit/s.

**Cause.** A load sent 8 MiB at once, and then four late batches at a time. Each attempt lives for 3 s. If the link took longer for four, it carried only bytes that were already too late. A batch's minute also ran while it waited for the others.

**Fix.** A window bounds the bytes on their way. It starts at one batch, grows while answers come in good time, and halves for each attempt that misses its deadline. Repeats go first, and a batch's minute begins with its first attempt.
A large row goes in a batch of its own.

At first the window counted only keys and values, and never fell below 256 KiB. The tester of this fix showed that tiny rows, which are mostly overhead, then failed at 1 Mbit/s, where they had passed before.
It now counts the encoded request, and can fall to 16 KiB or one attempt. It also has a ceiling, since a fast link that suddenly slowed could not send a whole round again within its minute.

**Cost.** A load takes about five round trips to reach full speed, at its start and after a failover. It gains none while commits take over 2 s. A link that cannot carry one batch in 3 s still fails: that is under about 0.7 Mbit/s, or 3 Mbit/s for a row of 1 MiB.
At most 2 MiB is on its way, which bounds a load to 20 MB/s where a commit takes 100 ms. A sudden fall to 1.5 Mbit/s passes, but one to 1 Mbit/s can still use up the minute.

**Test.** `TestAnImportKeepsToASlowLink` and `TestAFastLinkLeavesLittleToRepeat`.
