# Removing a lost region never ended

Status: fixed.

The tester of the operator's tools lost one region of two, and ran `cascade remove --region`. It waited for ever, and no shard took writes.

The planned members still spanned two regions. Seats went only to copies that served, and none serves a shard that takes no writes.

In such a shard a seat now goes to any node that answers. Groups that are left too few hosts are [united](../repairs.md). Removing a last far node by name is refused, but naming every other region counts as the operator's word. Writes are then confirmed in one region.

`TestALostRegionCanBeRemoved` shows it.
