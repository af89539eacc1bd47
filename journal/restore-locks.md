# The locks of a restore

## Problem

A restore runs in the operator's own process, which may stall at any point and wake after another run has finished. Its keys must all be gone at the end, so no row
can stay behind to say "finished".

## Design

Each shard has one lock row. It holds the backup's checksum and the generation that the rows go into. Every write of a run starts with a check that the lock has the version
that this run gave it.

The **head** is the lock in the shard of the progress key. A run takes it first, and releases it last, in one write with the progress key. To take any other lock, it reads
that lock, checks that it still has the head, and then writes on the condition that the lock is unchanged. For an absent lock that is `WATCH`'s condition, which a lock that came
and went breaks, and so does a renewal.

| Option | Verdict |
|---|---|
| Keep a hidden row in each shard for good | It fences as well, but exports, scans and a later restore would all have to know of it. |
| Lock before the check for data | It leaves no window at all, but a restore aimed at a live cluster by mistake would stop it. |
| Count no progress, and store every row on `--resume` | It is simpler, but a restore of many hours would start over. |
| One progress key for all backups | Two backups could then never race, but an unfinished restore of an earlier release would need code of its own. |

## A wrong guess

At first a run took the head on the condition of that lock alone. A live earlier run could then begin, or end, between the look at the progress key and the claim.
The claim now checks the progress key too.

A run also locked again any shard that had no lock, to make up for a loss. But a shard without a lock may have taken deletes, so [that undid them](bugs/resume-after-loss-undoes-deletes.md).
