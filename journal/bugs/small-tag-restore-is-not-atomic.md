# `restore --tag` split a tag that fitted one write

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A reader saw 20,500 of a sorted set's 25,000 members, 0.4 MB in all, beside the old counter.

**Cause.** The command cut its writes by a cautious estimate of what the primary would log.

**Fix.** It tries all the changes in one write, if that has at most 1,000 operations and 2.5 MiB, and halves them only when the primary refuses. It says if there were several writes.

**Cost.** A large tag's refused tries are wasted work.

**Test.** `TestATagOfManySmallMembersIsPutBackInOneWrite`.
