# The archiver did not start on a bucket that forbids overwriting

Status: fixed.

It had worked at `c8817e44`. Since then the first write tries the bucket's conditions on a file of its own, and ended on any refusal that it did not know. A retention rule refuses the tries that overwrite.

Such a refusal now counts as a fence, since it stops a late write too. The probe's first write has the condition for a new file, because a bucket's policy may demand that of every write.
Where the refusal comes before the condition is tested, each write first looks whether its file exists.

If the ban comes before the conditions, the repeat of a write whose answer was lost is refused too, and that still ended the archiver. A refused write of a new file now looks whether the file exists.
A bucket that refuses with status 400 still stops the archiver at its start, and one that refuses with 409 delays that by minutes.

`TestABucketThatForbidsOverwritingTakesNewFiles` shows it with three kinds of rule on a mock server. No real store with such a rule was tried.
