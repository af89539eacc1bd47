# A tag waits for a silent node

Status: fixed.

A Go client or a gateway checks its homes by asking a node for the changes since its layout. A node that has restarted keeps none, and answers `Trimmed`.
The router took that for a feed's answer, and searched every copy. With one node silent, `Tag` waited out its timeout and failed, although any node could give the whole layout.

**Fix.** That answer ends the request, and the client asks for the whole layout.

**Test.** `TestHomesNeedOnlyOneNodesAnswer`.
