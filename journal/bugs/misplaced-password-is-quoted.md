# `import` still quoted some misplaced passwords

Status: fixed.

**Found by** the tester of the fixes to backups and imports.

**How it showed.** Two malformed arguments were printed with their passwords.

**Cause.** [The first fix](errors-quote-passwords.md) hid what lay between a colon and an `@`. A password can lack either, as in `PASSWORD@HOST`, and an error can quote only a part of a word, as that of `--addr` does.

**Fix.** No error quotes a word until it has proved to be what its place calls for: a flag's name, a number, `HOST:PORT`, or a path that exists. Until then it names the place.

**Cost.** The error for a missing file does not repeat its path. A password that is given as a URL's host, or that looks like a flag's name, is taken for one.

**Test.** `TestNoMisplacedPasswordShowsInAnImportsError` puts twelve shapes into every flag and argument.
