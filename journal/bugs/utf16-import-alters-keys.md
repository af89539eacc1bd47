# An import of broken UTF-16 changed keys without a word

Status: fixed.

**Found by** the tester of backups and upgrades.

**How it showed.** A lone surrogate was stored as U+FFFD, so two keys became one.

**Cause.** The library's decoder replaces what is invalid, and has no strict mode. Refusing U+FFFD after it would refuse good files too.

**Fix.** `textfile` checks the surrogates before the decoder gets them. The test also showed that the import dropped whole lines that came together with a read error, so it named too early a line. That is fixed too.

**Cost.** One more pass over the input.

**Test.** `TestBrokenUTF16EndsTheInputAtItsLine`.
