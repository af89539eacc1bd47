# `status` said "Healthy" while a control member took no part in the store

Status: fixed.

The tester of recovery cut one of three members off from the other two. The nodes still reached it, so `status` and the alerts showed nothing, and a routine restart of another member then stopped failovers.

A node counted a member as unreached only if it gave no answer at all, and an answer needs no quorum.

A member that cannot serve a read now refuses soundings, as etcd does for one that has no vote. The nodes in sync sets ask each member whenever they ask the store for its refusals, and list one that has refused for 2 s. That also covers a member whose disk hangs.
The first try refused only while another member was known to serve reads. It passed with a hung disk, and failed with the real cut, in which the member hears no other.

**Cost.** Each member gets up to 100 more small calls a second, in a fleet of any size. A member of an outside etcd that is cut off still answers, so it is not found.

`TestAMemberThatTakesNoPartIsUnreached` and `TestAMemberThatHearsNoOtherFailsSoundingsButIsNotNamedAmongTheDead` show it.
