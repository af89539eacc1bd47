# A recorder's far cluster client never settles a write

Status: fixed. The fault was in `cascade verify`, and not in the cluster.

**How it showed.** On separate machines, seven `CS.SET`s stayed unknown through a minute of repeats, while the cluster served. Their errors were deadlines and "no node named the owners".

**Cause.** A recorder's cluster clients use any region, wherever it runs. After a timeout, such a client forgets the owners and closes its connection.
Its repeat then had 1.5 s for four round trips to learn the owners, four to connect to one, and the write. From about 160 ms a trip that never fits, and each timeout began it all anew.
A power loss only supplied the first timeout. Local scenarios could not show it, since the emulated regions delay no Redis client.

**Fix.** A repeat first finds the owner and connects, with 1.5 s for each. Its own 1.5 s start after that. Allowing for the layout's distances would fail on a cluster that has no table of regions.

**Check.** Twelve nodes and three control members under TLS were all killed twice. Four recorders ran in network namespaces, behind a relay that delayed each connection as for one region.

| The recorder's longest round trip | Longest repeated write before | After |
|---|---|---|
| None | 6.2 s | 5.5 s |
| 215 ms | Unknown after 61 s | 5.8 s |
| 215 ms, another seed | Unknown after 61 s, from 11 s before the first fault | 5.7 s |
| 225 ms | 6.3 s | 6.0 s |

Both stuck writes went to a node 170 ms away. The recordings from separate machines are gone, so it is inferred that their seven had this cause.
`TestAFarClusterClientSettlesItsWrite` fails without the fix.
