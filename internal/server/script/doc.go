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
// Machines are used again, so everything that outlives a script is read-only. See journal/scripts.md.
package script
