# `WATCH` and `MULTI` held memory outside their budget

Status: fixed.

The tester of limits took a node of 768 MiB to 2,240 MiB with twelve idle connections, each with a transaction of empty words. Watched keys did the same.

The budget counted only the bytes of queued words, and nothing of `WATCH`.

Both are now charged in one place, with the slices and ops that hold them, until the transaction ends. Many small commands reach the limit sooner.

`TestOpenTransactionsAreChargedForAllThatTheyRetain` shows it.
