# A put with the zero time deleted its key

Status: fixed.

The tester of the Go client wrote rows back with the `ExpiresAt` that a read had returned. Each key without an expiry was deleted by a
confirmed put.

Reads give the zero time for "never", and `ExpiresAt` took it for a time long past. A time so far ahead that its milliseconds overflow did the same.

The zero time now clears the expiry, and a time past the range becomes the last one that can be stored. That costs nothing.

`TestCluster/Straight/ExpirySurvivesBeingWrittenBack` shows it.
