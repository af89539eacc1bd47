# A flood of long, distinct scripts took a node past `--memory`

Status: fixed.

**How it shows.** A flood of distinct Lua sources of 200 KB took a node with `--memory 256MiB` to 274 MiB resident once, and to 206 in a second run.
Sources of plain statements stayed at 169 to 206 MiB. With 2,000 small functions in each, sent by `EVAL`, `EVAL_RO` and `SCRIPT LOAD` together, the node reached 222 to 300 MiB in seven runs, and 303 once with sources of 232 KB. All these runs were on a busy machine.

**Cause.** Compiling was charged as work, and the compiler takes over 12 KiB for each function. That bounds one source to 64 MiB, but every worker and reader could compile at once.

**Fix.** A process has one compilation at a time that has passed 1,500 visits, or about a megabyte. A first try never waits for that turn, since it may hold the node's lock. It stops, and comes again as a long script.
Charging the script's own allowance was not chosen: that is 8 MiB on such a node, and would refuse sources that Redis takes.

**Test.** `TestDistinctLongScriptsKeepANodeWithinMemory`. The node had 165 to 172 MiB in three runs.
