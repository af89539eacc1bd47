# A crowd of `SCRIPT LOAD` took a gateway to three times its `--memory`

Status: fixed.

**Found by** the tester of limits.

**How it showed.** 2,400 connections loaded one script of 16 KB. A gateway with `--memory 256MiB` reached 775 MiB, the replies took over 20 s, and another client's `GET` waited 10 s.

**Cause.** A source was parsed before it took its turn to be compiled, so each connection waited with its whole tree.

**Fix.** `script.Check` takes one of two places before it parses, and a run takes the turn of a long source before that too. The gateway now reaches 224 MiB, the replies take 2.5 s, and the other client waits 0.2 s.
A known digest is still checked, since `EVAL` keeps sources that do not compile.

**Test.** `TestACrowdOfChecksHoldsNoTrees`.

**Cost.** A server checks two sources at a time.
