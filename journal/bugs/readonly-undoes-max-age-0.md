# With `--max-age 0`, `MGET` after `READONLY` showed states that never existed

Status: fixed.

**Found by** the tester of clients.

**How it showed.** A writer set A and then B. After `READONLY`, 284 of 7,786 replies to `MGET B A` had a newer B than A.

**Cause.** `READONLY` still chose the quick path, which read each shard at age 0 but at a moment of its own. So did a `CS.MGET` behind `CS.RESUME`, or with a `MAXAGE`.

**Fix.** Such a gateway ignores those requests. Only `MAXAGE 0` still reads each shard apart, as it is documented to.

**Cost.** Those reads can now get `OVERLOADED` on busy keys, as any linearizable `MGET` can.

**Test.** `TestAGatewayOfAgeZeroShowsOneMomentAfterReadOnly` and `TestOnlyMaxAgeZeroReadsEachShardApartOnAGatewayOfAgeZero`.
