# A pipeline's second round took cached rows by the proofs of its first

Status: fixed.

The review found it. Connections that have shown a row which was written during a round of proofs share another round, at a later instant. If that round's proof was late, a plain `GET` could still return a row
from before a write that the `GET` ahead of it had passed. Nodes that were stopped for 12 to 70 ms at a time gave one wrong pipeline in about 99,000.

The row cache keeps the arrival and the proofs by which it judges. A flag said that it had begun, so it was not given the second instant.

The turn now remembers which arrival the cache has, and begins it again for any other. That costs nothing but the fresh proofs.

`TestASecondRoundIsJudgedByItsOwnInstant` shows it.
