# Errors of `import` and `backup` quoted secrets

Status: fixed.

**Found by** a trial of 25 wrong command lines and settings, of which 11 printed their secret.

**How it showed.** A source or Sentinel whose `AUTH` is renamed quotes the password in its refusal, and `import` printed that, even one from `$REDISCLI_AUTH`.
A URL with no scheme or no `--from` was printed whole. So were an `AWS_ENDPOINT_URL` with a password and a path, and a key that was given in place of its file.

**Cause.** Only the parsers of well-formed URLs took care to quote nothing.

**Fix.** A refusal of `AUTH` loses its arguments. `import` [quotes only the words that it has recognized](misplaced-password-is-quoted.md). The other two errors no longer quote the value.

**Cost.** The error of a missing `--key-file` does not repeat its path.

**Test.** `TestErrorsShowNoSecret`.
