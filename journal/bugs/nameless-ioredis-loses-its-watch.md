# A version of ioredis that gives no name ran transactions without its `WATCH`

Status: fixed. [The rest is open](lost-watch-leaves-no-mark.md).

**Found by** a review of the open bugs, for fixes that nobody had tried.

**How it showed.** Three clients of ioredis 5.4.1 added to a balance with `WATCH`, while their server was killed three times. At a node, 456 additions were confirmed and the balance was 363. At a gateway it was 357 of 445.

**Cause.** Only a library that called itself ioredis left [marks](../lost-watches.md), and its older versions give no name. The belief was that they could not be told from phpredis.

**Fix.** They begin each connection with a ready check, which is a bare `info` in small letters. A nameless connection ([at first only in RESP2](nameless-ioredis-in-resp3.md)) that sends that before it uses a key now counts as ioredis for its watches.
The balance was then 408 of 408 at a node and 390 of 390 at a gateway, with 5 and 6 errors.

**Cost.** Those versions now pay for marks as the newer ones do, and can get [the same needless errors](unended-watch-fails-others.md). So can another nameless library, on a connection that begins with such an `info`.

**Test.** `TestANamelessIoredisIsCaughtWithoutItsWatch`.
