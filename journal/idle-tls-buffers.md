# The buffers of an idle TLS connection

**Problem.** 18,900 idle connections had taken a node of 256 MiB to 287. A heap profile showed 66 of 179 MB in two buffers of `tls.Conn`, which the client's hello had grown and nothing shrinks.
A connection that has once sent a large request keeps far more, so the default `--max-clients` did not bound the memory either.

| Option | Verdict |
|---|---|
| Drop the post-quantum exchange, which makes the hello large | It stays, and large requests would be as costly. Not built. |
| Charge each connection for the most that TLS may keep | A node of 256 MiB would take about 400 clients on each port. Not built. |
| Open the records ourselves after the handshake | It would also save the 900 bytes of `tls.Conn`, at the price of our own code for nonces and key updates. Not built. |
| Share the buffers in a pool | If a later Go kept a reference into one, a client could get another's bytes. Not built. |
| **Keep them through a weak pointer while the connection is parked** | Chosen. The collector frees an idle connection's, and a busy one gets its own back. |

These are single runs of `TestIdleConnectionsStayWithinMemory`, on six processors of a shared host. The node has `--memory 256MiB`, and starts at 49.

| Connections | Each has sent | Most MiB resident, before | After |
|---|---|---|---|
| 18,900 | 1 KiB | 255 | 175 |
| 8,000 | 48 KiB | 478 | 148 |
| 18,900 | 48 KiB | Not run | 202, with a profiler |

The limit on open files allowed no more connections.

**The price.** Go has no method for this, so `link/tlsbuffers.go` reaches two private fields by reflection. It checks their names and types, and touches only an empty buffer.
If a later Go renames them, the memory comes back and a test fails. Each wake of a connection costs 75 to 86 ns more (`BenchmarkSetTLSBuffersAside`, three runs), and a new buffer after each collection.
