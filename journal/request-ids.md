# Telling a repeat from a different write

A shard remembered each request id with its outcome, and nothing of the write. Any later write under that id got the
outcome and was dropped. The manual's own `ID msg-981`, sent to 20 recipients, stored 4 rows and answered OK 20 times.

## What the second write should get

| Option | Result |
|---|---|
| Hash the ops into the id | All 20 are stored, and nothing new is kept. But a retry whose value holds a fresh timestamp applies twice, silently. Old and new clients would also derive different ids for one name, so a repeat across an upgrade would apply twice. |
| Hash only the keys into the id | The same flaw across an upgrade, and a different value for one key is still dropped. |
| **Refuse it** | Nothing is dropped and nothing applies twice. The caller learns of the mistake at once. |

Refusing needs a fingerprint of the first write, in the log, in snapshots and in the index.

## Where the fingerprint lives

A new field of the entry could not be read by the last release, which forwards and applies the same bytes during an upgrade. A longer
id would parse, but the state keeps only 16 bytes of it. An extra result would reach old clients, which count the results.

The packed outcome starts with a varint, and every reader cuts that to the 8 bits of a `Failure`. So 48 bits of XXH3 ride above them.
Old nodes keep the outcome as opaque bytes in entries, receipts and snapshots, and no format changed. An outcome without a fingerprint
answers any write, as before, so a true repeat gets its first outcome whichever release logged it. A test pins the hash.

## Who pays

A fingerprint takes 7 bytes, and a receipt about 6 where a program counts the ids. Taking one always would halve the write rate that the
memory for receipts allows. But counted ids are never reused, and a caller's own id always arrives marked as a repeat. So plain writes take none.
Each part of a series is marked too, and is spared because its id continues a run in the index, which a hashed name never does.

A client of the last release does not know the new failure, and reports it as `TOOLARGE`. A refusal in place of an outcome would have given it the
right word. It would also have broken the way in which an old node settles an unknown write: that sends a different write under the same id on purpose, and needs a position.

## Clients that write seldom

A client's ids form a run only if it writes one shard several times within 30 s and 4,096 calls. One of 2,000 clients hardly does, so most writes
took an entry of a Go map. The test offers 8,400 writes/s for 150 s over 86 shards, with 21,000 more in the last 30 s. Writes are slowed from 96 MiB.

| Option | Bytes a write | Verdict |
|---|---|---|
| A Go map of runs | 54 counted, 65 on the heap | 98 MiB by the count, which also missed a sixth of the memory. |
| A 64-bit hash in place of the id | | A collision would drop a write and confirm it. Not built. |
| Longer runs | | A client writes a shard 1.5 times in a bucket at that rate, however they are cut. Not built. |
| Runs in a slice, found through 4-byte slots | 35 counted, 35 on the heap | Chosen: 64 MiB. A look-up and an insertion took 0.8 µs against 1.0, in one run each on a busy machine. |
