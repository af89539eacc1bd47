# One rule for late invalidations

Testers found five ways in which a client's cache stayed outdated for over 5 s while its `PING`s were answered. Three were delays: a connection that kept its socket, a table that kept its lock, and a delete that was not logged.
Each part had been built to be prompt, and nothing checked the sum. The rule is now that a connection which has not been told everything up to 5 s ago is told to drop its cache, or is closed.

## Who keeps the time

A feed knows up to when it has found everything. So each notice leaves the table with the time by which it must be in the socket, usually 3.5 to 4.7 s ahead. The connection's inbox has one timer for the earliest.
That timer needs neither the connection's goroutine nor the table's lock. A review that cannot get the lock in time has every connection try to take its notices, and so runs into the same timer.

| Option | Verdict |
|---|---|
| One goroutine that walks all connections | It pays for idle connections, ten times a second. |
| Write the invalidation from another goroutine | It would land inside a reply. |
| Close any connection whose write is stalled | A client that reads nothing learns no sooner, and one that sends a whole pipeline first would lose it. |
| Excuse a write that has waited for a second | It was built. It closed a frozen client whose notice was due within 0.5 s, and would have excused a slow reader of one long reply for good. |
| **Excuse only a client that has taken nothing since the notice came** | It is told first thing when it reads again. A slow reader is closed. |

A connection always has 0.5 s. Without that, the notice of a lost proof, which comes 4.9 s after that proof, would close any connection that is within a reply. So if a shard is out of reach and a connection is stuck at the same time, its cache can be 5.4 s old.

## Expiry

| Option | Verdict |
|---|---|
| Give the table each row's deadline | It is exact, but a field's deadline is not sent with a read, a transaction's reply has none, and a broadcast client may read on other connections. |
| Count a late delete against the feed's proof | The feed would be lost, and tell of no other change while reads still work. A broadcast could not start. |
| **Let the answer say how late the shard's deletes are** | It covers every kind of read. The server then invalidates all keys of that shard whenever the oldest read among them is about 5 s old, until the deletes have caught up. |

A follower's index of deadlines is written blind, and only a primary used to pass its stale rows. A copy that has listeners now does so too, at most ten times a second. Until it has, it reports a lateness, which is harmless for almost 5 s.
The first version took no time from the reads, and allowed each 2.5 s for a reply that waits behind others. A new feed then dropped everything 2.4 s into an outage, which an existing test of lost proofs showed.
The number shares a field with the proof's age, in digits that the last release leaves zero and overlooks. So it needs no feature level, and works once the follower and the server are both upgraded.

With 300,000 hashes that expire together, the last of 50 cached ones was invalidated after 5.0 s, where it had been 16 to 25 s. The price is that other keys of the shard stay cached for at most 5 s meanwhile.

## What it costs otherwise

On three busy cores, two runs each of `BenchmarkInvalidation` put an invalidation 0.04 to 0.05 ms behind the follower at a node, before and after. At a gateway that was 0.14 to 0.23 ms before, and 0.19 to 0.30 after.
`BenchmarkBatchOf32Gets` took 9.5 and 15.4 µs before, and 11.1 and 11.5 after. The machine's noise was greater than any of these differences.
