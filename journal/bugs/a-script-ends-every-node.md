# One script ended every node that it reached

Status: fixed.

**Found by** the tester of tokens and the tester of Valkey's commands.

**How it showed.** One `EVAL_RO` ended four or five nodes, since a gateway takes a read to each copy in turn. It had a `for` loop of over 70 KB, or passed `error` a parameter that it had assigned to.

**Cause.** gopher-lua's compiler overflowed a jump in the first, and left Go's `nil` in a register in the second. The panics came while the error was being worded, outside the protected call.

**Fix.** The whole of a run is recovered, with its compilation, and no machine is used again. The compiler has given way to [an evaluator of our own](../an-evaluator-for-lua.md).

**Test.** `TestAPanicEndsOnlyItsScript`, `TestLargeProgramsRun`, the cases of `TestScriptsReplyAsInValkey`, and the fuzzers `FuzzCompileAndRun` and `FuzzScriptsNeverPanic`.

**Cost.** Nothing.
