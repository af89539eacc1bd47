# Shipped files carried deleted values from node to node

Status: fixed.

**Found by** the tester of storage, from the code.

**How it showed.** Four nodes with `--erase-within 60s` were emptied and refilled in turn, every 6 s. All still had a deleted value after 81 s. With the fix it was gone after 36 s.

**Cause.** A shipment has the donor's lowest files as they are, and then the deletes that hide some of their rows. A copy that moved on before each node's next purge kept those rows without end.

**Fix.** The donor's offer says how long ago its files were purged. The receiver keeps that time until its own next purge, hands it on, and holds `cascade_erased_until_seconds` back to it.
Once it is half of `--erase-within` old, a donor sends only live rows. Older builds pass over the new field.

Sending rows from every node that has not purged since its own shipment would need no field. But the new nodes of a group could then not ship files to each other.

**Cost.** A copy from a donor whose files are that old goes at the speed of rows. A receiver that is killed within a minute of a shipment may forget the time, and still erases the rows in its next purge.

**Tests.** `TestDeletedRowsTravelOnlyWithTheirAgeAndUntilTheyAreOverdue` and `TestShippedFilesKeepTheirAgeUntilAPurge`.
