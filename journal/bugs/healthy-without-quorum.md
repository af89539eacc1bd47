# `status` said "Healthy" while the control store had no quorum

Status: fixed.

The tester of the operator's tools cut the links between the control members. Every node reported a usable store, and no alert fired.

A node counted only the addresses that it could not dial, and a member without a leader keeps its connections.

Such a member ends the watch of the layout, and answers no read. A node whose watch has failed for 3 s now reports the store as unusable. That sends nothing new. A store that answers reads and refuses swaps is [noticed another way](healthy-while-swaps-are-refused.md).

`TestAMemberWithoutAQuorumIsNoStore` shows it.
