# A long read of a busy sorted set never ended

Status: fixed.

The tester of limits found it. Beside 20,000 `ZINCRBY` a second, a `ZRANK` in the middle of a million members failed after 4.9 s, in 10 tries of 10. Alone it took 0.3 s.

Such a read runs under a pin, which kept the replaced rows in a map. Each page went through all of them, and sorted those ahead. Each page also passed every row ahead that had been written since the pin.

The pin now keeps its rows in a table like the shard's own, and a page takes only what it needs. A page's range is cut short once it has passed two pages' worth of newer rows, and those are charged.

That alone was not enough. The median was still 3.5 to 4.3 s, on three cores that four nodes, two gateways and the load shared, and one try of six failed. The changed members lay far ahead, and each page gathered them again.
So a page now reads the files first, and asks the tables only about the range that those rows cover, under one lock. The median was then 2.2 s on the same full cores, against 0.3 s with no writes, and no try of eight failed.

While a pin lasts, the first change of each row that the table already had costs an insertion in a tree.

Test: `TestALongWalkBesideManyWritesKeepsItsMomentAndItsPace`.
