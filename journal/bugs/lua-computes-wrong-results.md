# Ordinary Lua computed wrong results

Status: fixed.

**Found by** the tester of Valkey's commands and the tester of limits.

**How it showed.** None of the first four gave an error.

- A function that assigned to its last parameter lost that and its locals.
- `for k, v in next, t` skipped items after an earlier loop.
- A constructor of exactly 50 items and then a call or a field overwrote its first items.
- A constructor was cut off at 25,550 items.
- `--[==== a ====]`, `t.goto`, a form feed and a call with 220 arguments did not compile, and `'\300'` did.
- `64^1.5` was just below 512, `%#g` ignored its flag, `cmsgpack.unpack_limit(s, 0)` returned nothing, and `gcinfo` and `server.VALKEY_VERSION_NUM` were absent.
- A second tester found that `{double=0/0}` had a sign, a pattern could not have 1,500 quantifiers, and `table.foreach` did not check its function. A zero byte did not end a pattern or the text of `%c`, and `cjson` and `cmsgpack` had no `_VERSION`.
- Recursion beyond 1,000 calls raised an error that `pcall` caught, where the manual promised `TOOLARGE`.

**Cause.** The first five are in gopher-lua's compiler and lexer. The random comparison with Valkey drew too narrow programs to meet them.

**Fix.** Scripts run on [an evaluator of our own](../an-evaluator-for-lua.md). Fractional powers are worked out with 100 bits, and the libraries are mended. The limits of depth are now Lua's own, and passing one stops the script.

**Test.** `TestScriptsReplyAsInValkey`, `TestLargeProgramsRun`, `TestRootsOfPowersAreExact`, `TestWhatAScriptCannotDo`, and against Valkey `TestRandomScriptsAgreeWithValkey` and `TestDamagedSourcesGetValkeysErrors`.

**Cost.** 1,750 more lines of our own, and one dependency less. A fractional power takes about 0.7 µs.
