# With one name server down, a failover took 13 to 18 s

Status: fixed.

The tester who followed other systems' failure reports silenced the first of two name servers, so that each lookup took 5 s, and killed the primary. One node never wrote again.

Every dial looked its name up afresh, within a limit of 750 ms or 3 s, and the limit cancelled the lookup.

Package `resolve` now keeps each name's last addresses. A dial waits 100 ms for fresh ones and then takes those, and a lookup outlives its dial. A node looks up its group
when it gets a layout, and a client the members and forwarders of the groups that it writes to. While lookups are slow, the first dial after a change of address goes to the old one.
The embedded etcd dials its own peers, and does not use this.

`TestAKnownNameWaitsForNoSlowLookup` and `TestALookupOutlivesItsDial` show it.
