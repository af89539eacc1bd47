# A second `--from`, `--limit` or `--shard` cancelled the first

Status: fixed.

**Found by** trying the shell's data commands against the manual.

**How it showed.** `cascade scan P --from a --from c` started after `c`, and `cascade watch --shard 1 --shard 2` watched only shard 2. The manual says that two different values are an error.

**Cause.** These three were missing from the list of flags that take one value.

**Fix.** They are on it.

**Cost.** A script that overrides one of them by repeating it now gets an error.

**Test.** `TestDataCommands`.
