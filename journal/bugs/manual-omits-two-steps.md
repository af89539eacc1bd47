# The manual omitted a restart of an outside etcd, and promised too much of an upgrade

Status: fixed.

**Found by** the tester of the operator's tools, who followed the manual.

**How it showed.** After the authority was replaced, no node reached an etcd of one's own. And members that had got SIGTERM under an earlier release waited after the upgrade, although the changelog exempted SIGTERM.

**Cause.** etcd reads `ca.crt` only at its start. Only this release records an orderly stop, so the second case is [a lone restarted member](lone-restarted-member-waits.md), which stays open.

**Fix.** The steps now say both. Neither can be changed from here: one is in another program, and the other in a release that has shipped.

**Cost.** None.

**Test.** None, since only the manual changed. With the restart, the tester's trial had a gap of 0.2 s.
