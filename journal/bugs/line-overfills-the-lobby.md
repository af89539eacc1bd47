# A node's line could drive its own clients out of the lobby

Status: fixed.

**Found by** `TestAClientPastAFullLineIsStillServed`, in about one run of forty. That test was first given a slower line, which only hid the cause.

**Cause.** The line gives 250 turns a second for each processor, whether or not earlier handshakes have ended. With 32 processors and clients 200 ms away, 1,600 would be under way, and the lobby has 1,024 seats.
A full lobby closes the oldest connection of a source that has many and has shown no credentials yet.

**Fix.** Clients from the line hold at most three quarters of the seats. One counts for a second at most, so strangers that never finish cannot stop the line.

**Cost.** A node lets in at most 768 clients in the time of one handshake.

**Tests.** `TestTheLineDrivesNoClientOutOfTheLobby`, and the first test, whose line is unpaced again.
