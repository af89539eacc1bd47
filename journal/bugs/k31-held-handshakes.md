# Strangers kept others out by holding handshakes open

Status: fixed.

The manual admitted a delay. In a test it was worse: with the wire port's places for handshakes taken, the node accepted nobody, peers included, until those timed out.
Silent connections also filled the RESP port for 30 s, and idle ones the HTTP port for a minute, which fails the probes.

Each port bounded its strangers, and gave the places to whoever came first.

Connections without credentials now wait in an `admit.Lobby`. When it is full, the oldest from the address that has the most gives way. Closing the oldest at once
would make a crowd of real clients push each other out, so each gets a second. An address loses that only if it holds over a sixteenth of the lobby, and none of its connections has shown credentials.

A real client whose handshake takes over a second can be closed while the lobby is full, and must dial again. Strangers behind the same address as clients, or with
many addresses, can still delay a connection by a second for each lobby that they fill. The control store's ports are etcd's, and are unchanged.

Tests: `TestWhoGivesWayInAFullLobby`, `TestStrangersWhoHoldHandshakesKeepNobodyOut` and `TestStrangersGiveWayOnTheRedisAndHTTPPorts`.
