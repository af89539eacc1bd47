# A failed read is not damage

**Problem.** The log's replay took a read error for lost sectors. It erased the boots, and repaired itself from what it had seen, which
could be nothing. The folder did the same for its label and its boots, and took an unreadable layout or standing for a missing one.

A test now fails each operation of a start once, in turn, and then starts again. It found all of these. The state passed it unchanged.

| Option | Verdict |
|---|---|
| Read again a few times, then repair | A fault that outlasts the retries, such as a volume that is being attached, still destroys a sound log. It may strike every member at once. |
| Exit, and change nothing | **Chosen.** The state already did so. A supervisor's restart is the retry. |

The cost was that a sector which is bad for good needed an operator. That case is now [told apart and repaired](bugs/k26-bad-sector.md).

For the same reason a running node keeps its boots after a failed read, or a lack of space, quota, memory or descriptors. None of those changes
what was synced.
