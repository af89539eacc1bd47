# `cascade scan` ended early, and reported success

Status: fixed.

A scan reads the members of each collection by themselves. If that read failed, the command left its loop and returned only the error of its last flush. So it printed a part of the keys, and exited with 0.

It showed when one of 20,000 hashes was replaced by a string during the scan, which then printed 1,786 of 40,000 lines. An outage at that step had the same effect.

The command now ends with the read's error. `TestAScanKeepsItsOrderAndFailsIfACollectionCannotBeRead` shows it.
