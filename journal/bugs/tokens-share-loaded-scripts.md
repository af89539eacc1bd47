# All tokens shared one cache of scripts

Status: fixed.

**Found by** the tester of tokens, by reading the code.

**How it showed.** A token that knew a digest could read another service's source with `SCRIPT SHOW`. Any writer's `SCRIPT FLUSH` dropped everyone's scripts, and a read-only token could push them all out.

**Cause.** A server kept sources by their digests alone.

**Fix.** `script.Sources` keeps them for each token apart, within the same memory. The token that has the most loses its oldest first. `SCRIPT FLUSH` drops the caller's own, and an admin's drops all.
A node's compiled programs stay shared, since only the whole source finds one, and a miss costs only the compilation.

**Test.** `TestEachTokenHasItsOwnLoadedScripts` and `TestAnOwnerCannotPushOutASmallerOnesSources`.

**Cost.** A script that one token has loaded gets `NOSCRIPT` for another, until that sends it too.
