# The archiver's HTTP port had no TLS or token

Status: fixed.

A review of the manual found it. `cascade backup --follow --http` served its metrics to anyone, on any address, although every other port beyond loopback needs credentials.

The archiver is a client, so its folder has no certificate and no list of tokens. It now takes the gateways' folder as `--http-credentials`, and refuses an address beyond loopback without it. A node's folder would have given its machine the control store too.

The cost is a step in the upgrade for those who scrape an archiver from another machine. On loopback the port may still be open, as a gateway's may. That any local program then gets that gateway's rights is by design.

Test: `TestTheArchiversPortIsGuardedLikeAnyOther` in `internal/net/auth`.
