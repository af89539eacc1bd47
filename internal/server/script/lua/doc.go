// Package lua is the language of Lua 5.1, without its libraries. It charges all that a program does, and reads no clock.
//
// Compile turns a source into a tree (lexer.go, parser.go, parse_expressions.go), in which each name is resolved
// (scope.go). A Machine walks that tree (statements.go, expressions.go, operators.go, machine.go), and counts each step
// and each byte before it spends them (meter.go). The functions of libraries are written in Go, against natives.go.
//
// A Machine serves one run. Runs share only what cannot change: trees, natives, and frozen tables.
// Nothing outside table.go writes to a table, and each way in there refuses a frozen one.
//
// The tree has no registers and no jumps, so no size of a program can overflow one. Where Lua's manual leaves a
// result open and scripts can still come to rely on it, this package follows Lua's own code: in the order of
// evaluation, in the length of a table with holes, and in the words of errors. See journal/an-evaluator-for-lua.md.
package lua
