# A member whose state could not keep up was never replaced

Status: fixed.

The tester of the core slowed one secondary's disk reads, and left its fsyncs quick. Its flushes fell behind, and writes dropped from 1,700 to 105 a second beside three healthy followers.
On the primary the same fault stopped all writes for up to 30 s at a time.

Only the log's fsyncs were timed. A member that said that its state was behind slowed the writes, and was not taken to be at fault.

A member that has been behind for 3 s now counts as slow, unless another has been behind in the last 30 s. A secondary is replaced, and a primary hands over. A joiner that is behind replaces no member that still works.

Under an overload that reaches one member well before the others, that one may be replaced once for nothing.

`TestAMemberWhoseStateAloneFallsBehindIsReplaced` shows it, with `TestMembersThatFallBehindTogetherStay`.
