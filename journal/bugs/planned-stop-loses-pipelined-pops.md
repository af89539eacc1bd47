# A planned stop lost the jobs of workers that pipeline their pops

Status: fixed.

**Found by** the tester of the Redis server's fixes.

**How it showed.** Ten workers sent `INCR` and `BLPOP` together, and recorded each job on another connection. In three stops of their gateway, seven jobs were popped and could not be recorded.

**Cause.** A pipeline must get all its replies, so its pop was made even while the server [stopped its pops](../popped-values.md#in-a-planned-stop). That went on until the connections closed.

**Fix.** Such a pop is held like any other, and then gets `UNAVAILABLE`, as do the writes behind it. A null reply would be untrue, since the list may have values.

**Test.** `TestAStoppingServerMakesNoPopForAPipeline`.

**Cost.** A worker that sends such a pipeline during a stop sees an error before its connection closes.
