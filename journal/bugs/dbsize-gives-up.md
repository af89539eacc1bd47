# DBSIZE gave up on a large cluster

Status: fixed.

`DBSIZE` [walks every key](../scan.md#dbsize), and had the 4.5 s of any command. So past some tens of millions of keys it always failed, and so did `redis-cli --bigkeys`, which begins with it.

That time is meant for a shard that does not serve. Each page now has it, and the count goes on until its client hangs up. Counts used to run one after the other,
so a long one would have kept a queue of clients that had left. They now take turns page by page.

The price is unchanged: a count takes time in proportion to the keys. So does the scan that `--bigkeys` runs next.

`TestDBSizeCountsForAsLongAsItsClientWaits` shows it.
