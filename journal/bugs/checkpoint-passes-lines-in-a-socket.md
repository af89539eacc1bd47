# The checkpoint of the stream of changes passed lines that waited in a socket

Status: fixed.

**Found by** the tester who compared with Valkey.

**How it showed.** A consumer that Node's `spawn` had joined to the command by a socket pair died with 200 lines unread. None came again.

**Cause.** A save waited only for a file or a pipe.

**Fix.** It now also waits until a socket's queue is empty, and fails if the reader has hung up.

**Test.** `TestACheckpointStaysBehindLinesThatDiedInASocket`.

**Cost.** The stream pauses at each save until such a reader has caught up, as on a pipe.
