# `cascade import dump.rdb` complained of bad JSON

Status: fixed.

**How it showed.** Without `--from`, an RDB file was refused for an "invalid character 'V'". Nothing was stored, and nothing named the flag.

**Fix.** The reader of lines knows the first bytes of an RDB file, as it knows those of a compressed one, and gives the right command.

**Test.** `TestABadLineIsNamedAndEndsTheInput`.
