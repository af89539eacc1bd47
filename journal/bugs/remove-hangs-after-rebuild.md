# A command that waited through a rebuild of the store never ended

Status: fixed.

The tester of the operator's tools rebuilt the control store while `cascade remove` was waiting. The node was removed, and the command waited on.

Its client stayed bound to the old floor, so every read failed and was tried again. Such commands now follow a rebuild of their own cluster. It costs nothing.

`TestALateNodeBringsItsLayoutToAnUnfinishedRebuild` reads the layout in that way, through a client from before the rebuild.
