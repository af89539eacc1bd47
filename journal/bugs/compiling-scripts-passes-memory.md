# A flood of long, distinct scripts takes a node past `--memory`

Status: open.

**How it shows.** A flood of distinct Lua sources of 200 KB took a node with `--memory 256MiB` to 274 MiB resident once, and to 206 in a second run.
Sources of plain statements stayed at 169 to 206 MiB. With 2,000 small functions in each, sent by `EVAL`, `EVAL_RO` and `SCRIPT LOAD` together, the node reached 222 to 300 MiB in seven runs, and 303 once with sources of 232 KB. All these runs were on a busy machine.

**Cause.** `compile` in `internal/server/script` charges a source as work, but not as memory. The syntax tree and the compiler's tables count toward neither the script's allowance nor the cache of programs, and the compiler takes over 12 KiB for each function.
`SCRIPT LOAD` compiles one source at a time, but the scripts that run do not share its lock. This comes from reading the code, and no profile was taken.

**Test.** `TestDistinctLongScriptsKeepANodeWithinMemory`, which is expected to fail at times.
