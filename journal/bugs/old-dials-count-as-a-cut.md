# After a cold start, nodes that used the control store said that they could not reach it

Status: fixed.

A member counts as unreached from a failed dial until one succeeds, and dials are up to 0.75 s apart. A node that started before the members could so get its layout through one, and still count the other two as a lost majority.

Now an answer from a quorum outdates the dials that failed before it, and those members are dialled again at once. A node that has yet to reach any member still warns, which is true:
with 18 nodes in three groups, the last did so 0.3 s after the store was up.

`TestDialsFromBeforeTheStoreStartedAreNoCut` shows it.
