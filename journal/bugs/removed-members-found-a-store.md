# Removed control members founded a store of their own

Status: fixed.

The tester of the operator's tools replaced all three members, and left the old ones under their supervisor. They founded an empty store, and nodes that picked it could not fail over.

A removed member set its data aside, and was then like one that never had any.

It now records the removal in its folder. Until it joins its store again, or the folder is emptied, it takes part in no founding. A rebuild empties every folder anyway.

`TestRemovedMembersFoundNoStore` shows it.
