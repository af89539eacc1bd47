package wire

import "strings"

// SameCause reports that two problems in a status differ at most in their advice. That follows
// the first semicolon, and a node of another release may give other advice for the same cause.
func SameCause(a, b string) bool {
	a, _, _ = strings.Cut(a, ";")
	b, _, _ = strings.Cut(b, ";")
	return a == b
}
