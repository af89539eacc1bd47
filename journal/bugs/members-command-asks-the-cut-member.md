# `control members` timed out while one member was cut off

Status: fixed.

The tester of recovery saw up to 13 of 30 listings end with a bare timeout, in a store that had a quorum.

A call that goes to one member follows a small one that tries them all, and was sent to the preferred member. The first to connect becomes the preferred one, even while another is answering.

Such calls now go to the member that answered last. That covers the changes of members, a rebuild, large reads and the start of a watch.
Making that member the preferred one would have drawn every client to the first address in its list.

`TestTheMembersAreListedByOneThatHasAnswered` shows it.
