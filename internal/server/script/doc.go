// Package script runs users' Lua scripts for package command, as Redis's EVAL does.
//
//  1. Package lua compiles a source (compile.go), and the result is cached (interpreter.go).
//  2. Each run gets a machine of its own (run.go), which counts each step and each byte that it allocates.
//     Nothing reads a clock, so a script costs the same on a busy server.
//  3. The functions of base.go, strings.go, tables.go, math.go, json.go, msgpack.go, bits.go and structs.go charge
//     their work before they do it, and none reaches the system.
//  4. redis.call goes to command.Script (redis.go), and replies.go converts between RESP and Lua.
//
// Runs share only compiled programs and the libraries (environment.go), and none of those can change. See journal/scripts.md.
//
// # What differs from Valkey
//
//   - These are absent: coroutine, load, string.dump, cjson.new and SCRIPT DEBUG. redis.log writes nothing,
//     redis.set_repl takes only REPL_ALL, and collectgarbage and gcinfo return 0.
//   - cjson has only the settings encode_number_precision and encode_sparse_array, which last for one script.
//   - pairs follows a table's array, and then the order in which the other keys were added. So does cjson.encode.
//   - The length of a table with holes, which Lua leaves open, may differ once keys have been removed from it.
//   - The clock of TIME has milliseconds. Within one, the scripts of a node get microseconds that count upward, so no
//     two see the same time.
//   - A constant -0 keeps its sign, and the last digit of math.exp, math.sin and the like may differ.
//   - A count or a place beyond 32 bits, as in math.random(2^40), does not wrap around.
//   - An error may name another line of its statement, or no variable where Lua names one. The table of a command's
//     error has only the field err.
//   - A script may nest 20,000 calls as far as its memory goes, 200 of pcall or of handlers, and 100 metatables in a chain.
//     Past that it gets TOOLARGE, which no pcall catches. An expression may have more than Lua's 250 values.
package script
