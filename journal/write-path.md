# Where a write's milliseconds go

## A question for separate machines

On loopback, writes are quickest with no timer at the forwarder or the primary. Between machines a packet costs several times as much, and the primary's machine is already the busiest.
Is it quicker there too? Half of the rig, in three regions and with all of its writes, is enough to tell.
