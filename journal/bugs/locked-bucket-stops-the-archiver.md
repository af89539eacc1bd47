# The archiver did not start on a bucket that forbids overwriting

Status: fixed.

It had worked at `c8817e44`. Since then the first write tries the bucket's conditions on a file of its own, and ended on any refusal that it did not know. A retention rule refuses the tries that overwrite.

Such a refusal now counts as a fence, since it stops a late write too. The probe's first write has the condition for a new file, because a bucket's policy may demand that of every write.
Where the refusal comes before the condition is tested, each write first looks whether its file exists.

`TestABucketThatForbidsOverwritingTakesNewFiles` shows it with three kinds of rule on a mock server. No real store with such a rule was tried.
