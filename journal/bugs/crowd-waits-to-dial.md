# A client in a crowd waited to dial, beside connections that it had

Status: fixed.

On separate machines, reads took over a second while a machine was paused. In the test of a deaf region, up to 3% of reads failed for ten seconds, long after the other regions were fresh. Traces of the second case showed four causes.

- A client in a crowd makes one spare dial in 3 s. A read waited for that, although the client's new forwarder could serve it. It now asks any node that is open, and a member only if the others are stale.
- The reviews that bring a client home took those dials. They now wait while the group serves no read.
- A pass began only with nine tokens in hand, though in a large group it spends three. A thin client earns about two a second.
- A search never probed a follower that the client was reading from. One client stayed with a deaf forwarder for over 15 s.

My first fix took the nearest open nodes, which were the stale ones. My second left out members, but the clients' new forwarder had just been recruited.

Before these fixes, 25 and 188 reads failed in two runs. In the next three with a prompt failover, none did, but [some still do](k44-failures-beside-healthy-nodes.md) on a slow host. The paused machine has a test with fake nodes, and no trace.

Tests: `TestAReadThatMayNotDialAsksANodeThatIsOpen` and `TestASearchThatMayNotDialTriesAFollowerThatIsOpen`.
