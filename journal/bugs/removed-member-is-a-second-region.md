# A removed member counted as a second region

Status: fixed.

A random run of `TestReshaping` committed within one region. A primary with an old layout had recruited a node that the next layout removed.
A removed node has no region, and that differed from the primary's, so the primary dropped its only far member.

A node that the layout lacks now never counts as a second region, for commits or for `status`. Keeping the regions of removed nodes would have worked too, but the layout would grow for good.
The fix costs nothing.

`TestARemovedMemberIsNoSecondRegion` shows it.
