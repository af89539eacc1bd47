# A transaction logged an entry that was too large to send

Status: fixed.

The tester of limits found it twice. A transaction called `DBSIZE` among 60,000 hashes with long names, at the old deadline of their renewed fields. The primary logged 39 MB, could not send that, and was replaced, as was each successor.
With 16,000 hashes the entry just fitted a frame, and committed. A follower that was away never caught up, since the entry did not fit behind others.

Each such hash gets a new head, and the bound on a write's lapses counted only removed fields. Nothing checked an entry's size, and senders add a message to a frame that is not yet full.

- An evaluation adds to its entry of lapses only up to 2 MiB. Beyond that a new floor is left to the sweep, since nobody can see it. Counting heads among the 256 fields was not built: the transaction would have started over 234 times.
- `Term.Append` refuses an entry of over `wire.MaxEntryBytes`, which leaves 4 MiB of a frame free. The write is then `TOOLARGE`.
- A larger entry that a log already has is read alone, and sent in a frame of its own.

It costs a look at the first entry of each message.

Tests: `TestRenewedHashesMakeNoEntryThatIsTooLargeToSend`, `TestTheLogRefusesAnEntryThatCouldNotBeSent` and `TestAnOversizedEntryOfAnEarlierReleaseStillFitsAFrame`.
