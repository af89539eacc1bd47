# An emptied control member expelled a healthy one

Status: fixed.

**Found by** the tester of the protocol.

**How it showed.** Two of three members swapped addresses, and one of them lost its folder. It removed the other, and the store had no quorum for good.

**Cause.** A joiner took the entry at its own address for its old identity. A member that stayed learns of a move only within 5 s, so in its list that entry was still the other's.

**Fix.** A joiner waits while any member that answers has another name at its address. Checking only the list that it was given would not do, since a member with the old list refuses to add a second one at that address.

**Cost.** A member that is to take a new name at an old address needs `cascade control members replace`, and says so.

**Test.** `TestAnEmptiedMemberAtAnothersOldAddressExpelsNobodyElse`.
