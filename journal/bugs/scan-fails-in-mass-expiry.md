# Scans fail for as long as a mass expiry of their tag lasts

Status: open.

**Found by** the tester of the fixes for clients.

**How it shows.** When 900,000 keys of one tag expired together, `CS.SCAN` got `STALE` for about 20 s on a busy machine. Reads of single keys went on.

**Cause.** No read shows a key after its deadline, and none hides one whose delete is not logged. A scan therefore waits for the deletes of all the due keys before its first live one. The fault came with that rule, and the wrong answer before it was worse.

**What is fixed.** A scan asked only for the deletes of its own page, so with `LIMIT 1` it removed one key in each commit. It now asks for up to a thousand of those in its way.
With 900,000 keys on four cores it was answered after 12.2 s, against 14.7 s before, in one run each. The deletes themselves took most of that time. It costs one more read of up to a thousand rows for each such commit.

**What is left.** The wait still grows with the number of due keys, and with today's entries it must. An answer is the state at a position, and may show no due key, so each of them has to be deleted at that position.
The manual promises both that each expiry is a logged delete which feeds show, and that a read which meets a due key waits for that delete or gets `STALE`. So any answer costs one logged delete for each due key in its way, and only a weaker promise could bound the wait.

| Option | Verdict |
|---|---|
| An entry that deletes all that is due by a time | It would take one commit. Released nodes can neither apply it nor open a log that holds it. |
| The same entry, behind a feature level | A copy reads nothing when it applies an entry, so it could not name the keys. Feeds and notifications promise each one's delete. Not built. |
| Ten times as many deletes in each tick | Tried with 400,000 keys on three busy cores. The scan was answered after 6.9, 6.5 and 2.3 s, against 6.5, 6.3, 6.7 and 2.8 s. Another client's longest put rose from 0.1 to 0.3-0.6 s. The time goes to applying the deletes on each member. |
| Delete the whole tag | That works only if no key of it lives on, and a change feed would show another kind of change. |
| Leave the due rows out of the page | Built, and tried twice with 400,000 keys on two cores. The scan was answered after 0.3 s, against 2.6 and 6.6 s. But it showed an empty tag at positions 433 and 441, and the deletes were logged up to 852 and 853. So the answer was not the state at its position, and a copy with a slower clock could show the keys again. |
| The same, after one entry which says that all keys due by a time are hidden | No copy would show them again. But the read would still not have waited for their deletes, and a feed would disagree with it for those 400 positions. Not built. |
| Answer with an empty page and a cursor | Clients take an empty page for the end. |

**Tests.** `TestAScanAsksForABatchOfTheDeletesInItsWay` shows the first part. `TestAScanIsAnsweredDuringAMassExpiry` is expected to fail.
