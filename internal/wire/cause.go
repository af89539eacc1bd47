package wire

import "strings"

// Unvouched is the trouble of a node whose swaps wait for more nodes to vouch for the control store.
const Unvouched = "the control store restarted, and the nodes that would know if it has gone back have not answered since; " +
	"start them, or `cascade remove` followers that are gone for good, and if the wait lasts, run `cascade recover`"

// SameCause reports that two problems in a status differ at most in their advice. That follows
// the first semicolon, and a node of another release may give other advice for the same cause.
func SameCause(a, b string) bool {
	a, _, _ = strings.Cut(a, ";")
	b, _, _ = strings.Cut(b, ";")
	return a == b
}
