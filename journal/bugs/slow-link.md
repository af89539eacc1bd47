# The client took its own upload for a dead forwarder

Status: fixed.

The tester of the Go client put 1 MiB over a link of 4 Mbit/s. Eight of nine puts failed after 15 s, although the link carries the value in 2.1 s.

The client's question to its forwarder waited behind the write's own bytes, and half a second without an answer ended the connection. Any connection also ended after 4 s
without a whole frame.

Part of a frame that arrives now counts as a sign of life, and so do the bytes of a large frame that the node's machine acknowledges. A frozen node's machine acknowledges too,
so only the bytes count that were on their way when the node was last heard. A refusal that ends a slow upload makes the client read the node's clock before it tries again.

It costs a system call every 100 ms while a large frame is under way. A proxy beside the client that takes the bytes at once still hides the link.

`TestBytesThatFlowAreNotSilence` shows it.
