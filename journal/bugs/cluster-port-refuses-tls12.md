# The learnt addresses refused TLS 1.2

Status: fixed.

The tester of client libraries connected with TLS 1.2. The first address took it, and every address from `CLUSTER SLOTS` refused it.

Cluster clients share the port of the nodes, whose handshake demanded 1.3.

The handshake now takes 1.2, and whoever then turns out not to be a Redis client is refused. That refusal costs a handshake.

`TestOnlyRedisClientsMayUseTLS12` shows it.
