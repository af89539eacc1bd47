# Scripts run on an evaluator of our own

**The problem.** Scripts ran on [gopher-lua, through a rewrite of their syntax tree](scripts.md#the-first-interpreter) that charged work and stepped around six bugs of its compiler.
Testers then found five more in an hour. Ordinary Lua [computed wrong results](bugs/lua-computes-wrong-results.md), one script [ended every node](bugs/a-script-ends-every-node.md), and a read-only token [took over other services' scripts](bugs/a-script-takes-over-the-next.md).
The rewrite made those bugs easier to meet: it turned most operators into calls, which the compiler placed wrongly, and made functions long enough to overflow a jump.
The random comparison with Valkey had missed all of them, since its programs had no named parameter, no `next` and no large size.

## Options

| Option | Verdict |
|---|---|
| Mend each bug in the rewrite, and give each run a new machine | Built first, as d4b22266, which is also the last commit with gopher-lua. It closed the hole, but a limiter's script took 190 µs in place of 11, and the constructors and the lexer were still wrong. |
| The same with pooled machines, which are compared with their originals after each run | Not built. A miscompiled script could still read the registers that an earlier one has left. |
| Lua 5.1's own C, translated to Go or run as WebAssembly | Not built. It would agree best, but `go build` could not make it from source, each of its libraries would need charging anew, and a bug in it would corrupt memory and not panic. |
| Our own evaluator over gopher-lua's parser | Not built. Four of the differences were in that lexer, its tree does not tell `local function f` from `local f = function`, and its errors have other words. |
| **Our own lexer, parser, tables and evaluator** | Chosen. |

The parser resolves each name as it goes, and its nodes are what runs. Compiling those to closures was the first plan. It would have been a third pass only to learn which locals are captured, and a node can read that from its variable.
Numbers stay in interfaces, which allocates 8 bytes for most results. That kept the libraries nearly as they were, and needs no `unsafe`.

## The comparison

| | gopher-lua and the rewrite, at 2f3720f8 | The evaluator |
|---|---|---|
| Random programs that differ from Valkey 9.1 | 923 of 2,000. Of those, 48 had nothing to do with the words of errors, holes, `arg` or the lexer. | None of 1,002,000. In 128, an error named another variable. |
| What runs share | A pooled machine, whose tables only our operators kept from change | Trees and frozen tables. One file writes to tables, and each way in checks. |
| Lines of ours, without tests | 4,356 | 6,109 |
| Lines of the library's compiler, machine and tables | 8,356 | None |
| A limiter's script | 10.1 to 11.7 µs | 8.9 to 11.6 µs |
| BullMQ's `addStandardJob` and `moveToActive` | 106 to 118 µs, 95 visits | 82 to 103 µs, 77 visits |
| 100,000 rounds of `x=x+i*2%7` | 63 to 73 ms | 13 ms |
| `fib(20)` | 3.4 to 5.3 ms | 3.1 to 3.5 ms |
| 5,000 small tables, built and walked | 17 to 20 ms | 5.4 to 6.9 ms |
| Compiling `moveToActive`, of 8 KB | 1.1 to 1.5 ms, 433 KB | 0.3 ms, 64 KB |
| The slowest of `BenchmarkHogs` | 0.42 s | 0.77 s, for a chain of 100,000 additions. The next takes 0.51 s. |

Each time is of three alternating runs on three cores of a busy machine, against an empty shard, with the commands included. The last row is of one run, and its first figure is from [the earlier search](scripts.md#the-first-interpreter).
The first two scripts spend most of their time in commands, so a new machine for each run, of about 1 KB, costs nothing that shows.

## What had to be copied from Lua

The manual leaves these open, but scripts meet them.

- **A local is read late.** `n + f()` sees what `f` has done to `n`, since Lua's instruction names the register.
- **The length of a table with holes** depends on the size of its array. So a table counts the room that Lua's hash would have, and resizes when that is full. Lua also reuses a removed key's node if the hash happens to fall there, which is not copied.
- **Items of a constructor** are stored 50 at a time, after the fields among them.
- **`arg`** is a local of each function with `...`, and hides an outer one.

Lua's order of `pairs` was not copied. The manual had promised the order of insertion, and Go's maps keep a script from choosing keys that collide.

## Depth

The evaluator recurses on Go's stack, whose overflow ends the process. A chain such as `a+b+c` has no limit in Lua, but is as deep as it is long. So each function knows its height, and a call is charged that as memory.
`TestAScriptKeepsLittleMoreThanItsMemory` measures the heap and the stack together. Its worst script keeps 24.1 MiB of an allowance of 24.

## The wider comparison

`testdata/grammar.txt` has every statement and expression of Lua 5.1, with closures, handlers, errors and their words, and sizes up to the limit of a source.
It found no wrong result in the evaluator. It found that the parser panicked at a syntax error within a function within the head of a `for`, and these in the libraries: `%#.0o`, the order in which `string.byte` checks its arguments, and a third result of `pcall`.
Four differences were left, and the grammar avoids them:

- Valkey's tables of errors have a field for its statistics.
- Its `pcall()` with no argument returns true.
- It wraps a count beyond 32 bits.
- cjson words the error of `[1-2]` otherwise.

A second test damages such programs, and compares the errors of the two parsers, word for word. They agreed on 200,000. CI runs 4,000 of each kind.
The fuzzer of the language ran 4.2 million sources, and that with the libraries 600,000, and neither found anything.
