# A second option silently cancelled the first

Status: fixed.

The tester of the Go client gave a put both `IfVersion` and `IfExists`. Eight writers had 400 compare-and-sets confirmed, and
the counter ended at 63.

An operation had one slot for each kind of option, and the last option won. Expiries, request ids, `MaxAge`, `Local` and the shell's
flags had the same flaw.

Options are now merged. Both conditions must hold, the strictest age counts, and two different values of any other kind are refused.
`IfVersion(0)` with `IfExists` can never hold, so it is sent as a version that no key has, and fails as a conflict.

A program that overrode a default `TTL` with a later one now gets `ErrInvalid`.

`TestCluster/Straight/NoOptionCancelsAnother` and `TestDataCommands` show it.
