# An LTRIM made Members skip or repeat values

Status: fixed.

**Found by** the tester of the Go client.

**How it showed.** A list of 3,000 values was trimmed to 500 during the first page of `Members`. After `RPUSH` it yielded none of those that stayed, and after `LPUSH` it yielded them all twice.

**Cause.** A trim that drops over 1,000 values, and more than it keeps, clears the list and writes the rest anew. It numbered those from place 0, and a scan's cursor is a place.

**Fix.** It writes each value back at its old place.

**Test.** `TestATrimLeavesValuesAtTheirPlaces`.

**Cost.** Such a trim holds eight more bytes for each value that it keeps, and no longer closes the gaps that `LREM` has left among those.
