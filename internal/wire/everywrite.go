package wire

import "strings"

// everyWrite ends a reason, so every version of the protocol can carry it.
const everyWrite = "; that holds for every write"

// RefuseEveryWrite returns a refusal that any other write to the shard would have met on this node.
func RefuseEveryWrite(format string, args ...any) *Refusal {
	refusal := Refuse(Unavailable, format, args...)
	refusal.Reason += everyWrite
	return refusal
}

// OfEveryWrite reports that RefuseEveryWrite made r.
func (r *Refusal) OfEveryWrite() bool {
	return r.Code == Unavailable && strings.HasSuffix(r.Reason, everyWrite)
}
