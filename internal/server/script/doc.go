// Package script runs users' Lua scripts for package command, as Redis's EVAL does.
//
// The parser, the compiler and the virtual machine are those of gopher-lua. That has no limit on memory, and a
// few of its instructions and most of its functions can take any time. So a script goes through these steps:
//
//  1. Its syntax tree is rewritten, so that each operation whose cost is not constant becomes a call of an
//     operator of this package (rewrite.go, operators.go). The result is compiled once, and cached (compile.go).
//  2. A machine runs it (machine.go), and counts each instruction and each byte that it allocates (meter.go).
//     Nothing reads a clock, so a script costs the same on a busy server.
//  3. None of gopher-lua's functions is loaded. Those of base.go, strings.go, tables.go, math.go, json.go,
//     msgpack.go, bits.go and structs.go charge their work before they do it, and none reaches the system.
//  4. redis.call goes to command.Script (redis.go), and replies.go converts between RESP and Lua.
//
// Each run has a machine of its own, so no script leaves anything that another can see. See journal/scripts.md.
//
// # What differs from Valkey
//
//   - These are absent: the table arg in a function with ..., coroutine, load, string.dump, cjson.new and SCRIPT DEBUG.
//     redis.log writes nothing, and redis.set_repl takes only REPL_ALL.
//   - cjson has only the settings encode_number_precision and encode_sparse_array, which last for one script.
//   - pairs follows the order in which the keys were added, and so does cjson.encode.
//   - The clock of TIME has milliseconds. Within one, the scripts of a node get microseconds that count upward, so no
//     two see the same time.
//   - A constant -0 keeps its sign, and the last digit of math.exp, math.sin and the like may differ. Lua's own errors,
//     such as for indexing nil, have other words.
//   - A script may nest 1,000 calls, 60 of pcall, and 12 metatables in a chain. No pcall catches the error of a limit.
package script
