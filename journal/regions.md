# Regions are a closed list

Any text was a region, and one that the table lacked was taken to be 50 ms away. A node with a misspelt or missing `--region`
was therefore often the nearest far node. It got the seat that should outlast the region's loss, and `status` said Healthy.

| Option | Verdict |
|---|---|
| Measure round trips, and merge regions that are close | Two data centres 1 ms apart are real regions, and on loopback all would merge. |
| Admit the node, but give it no far seat | It serves, and the slip stays hidden until its region is lost. |
| Require a table for several regions | It stops clusters that run without one today from restarting. |
| Refuse a region that the cluster lacks | Chosen. The list is the table or, without one, the regions that have nodes. |

Without a table, the first nodes define the list, so only two slips show: the default `r0` beside a real name, and names that differ
in case or punctuation. Edit distance is no help, since `us-east-1` and `us-east-2` are both real. Clusters that only number their
regions, as `cascade dev` does, take any number.

A node that the layout already has in an unlisted region still starts, or an upgrade could stop a sync set. `status` reports it.

The table is part of the layout, so it outlasts the store. `--regions` gives only the first one: refusing a stale file would keep a
control member down just when it is needed. A change of the table goes to nodes as a whole layout, which the first release also reads.

## Tables as they are measured

Two directions are averaged, a missing half is mirrored, and the diagonal is dropped. A round trip covers both ways, so two figures
that are more than twice and 10 ms apart are a slip, and are refused with both values. Of 24 rewritten forms of `regions.json`, 16 gave
the same table. The other 8 are not valid JSON or hold text for numbers, and were refused with the line or the cause. None was misread.
