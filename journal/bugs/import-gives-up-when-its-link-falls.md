# `import` and `restore` can give up when a fast link suddenly becomes very slow

Status: open.

**Found by** the tester of [the fix for slow links](import-collapses-on-slow-link.md), of which it is what is left.

**How it shows.** The link falls to 1 Mbit/s in the middle of a load. The command fails after a minute, although a load that starts on such a link finishes. Nothing is lost, and it can be resumed.

**Cause.** Up to 2 MiB is on its way, and all of it arrives too late. Sending it again in smaller steps can take longer than a batch may try.

**What is left.** A lower ceiling would slow every load across regions. A batch could instead keep trying for as long as others are confirmed, which was not built.

**Test.** `TestAnImportOutlastsAFallOfItsLink` is expected to fail.
