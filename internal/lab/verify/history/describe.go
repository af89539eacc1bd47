package history

import (
	"fmt"
	"strings"
)

// maxDescribedItems keeps a long scan to one line.
const maxDescribedItems = 10

// Describe returns one line that says all that is known of op.
func (h *Header) Describe(op *Op) string {
	var b strings.Builder
	fmt.Fprintf(&b, "%.6fs..%.6fs %s %s %s shard %d", op.Start.Seconds(), op.End.Seconds(),
		op.Via, op.Kind, h.Prefix(op.Tag), h.ShardOf[op.Tag])
	part := func(present bool, format string, args ...any) {
		if present {
			fmt.Fprintf(&b, format, args...)
		}
	}
	if op.Node != 0 {
		b.WriteString(" on " + h.Nodes[op.Node-1])
	}
	part(op.Session != 0, " session %d", op.Session)
	part(op.Is(Local), " LOCAL")
	part(op.After != 0, " AFTER %d", op.After)
	part(!op.Kind.Writes() && op.MaxAge != DefaultAge, " MAXAGE %d", op.MaxAge.Milliseconds())
	part(op.Is(Repeated), " (repeated)")
	part(op.Is(Piped), " (piped)")
	part(op.Is(Unanswered), " (unanswered)")
	part(op.Is(Final), " (sweep)")
	part(true, " -> %s", op.Result)
	part(op.Position != 0, " at position %d", op.Position)
	part(op.Error != "", " (%s)", op.Error)
	for _, item := range op.Items[:min(len(op.Items), maxDescribedItems)] {
		part(true, "; %s", item)
	}
	part(len(op.Items) > maxDescribedItems, "; and %d more", len(op.Items)-maxDescribedItems)
	return b.String()
}

func (i Item) String() string {
	verb := [Actions]string{"saw", "if", "put", "put with expiry", "delete", "add 1 to"}[i.Action]
	text := fmt.Sprintf("%s #%d", verb, i.Slot)
	if i.Action != Deleted {
		text += "=" + i.Value.String()
	}
	if i.Version != 0 {
		text += fmt.Sprintf("@%d", i.Version)
	}
	return text
}

func (v Value) String() string {
	switch v {
	case Absent:
		return "nil"
	case Garbled:
		return "garbled"
	}
	return fmt.Sprint(uint64(v))
}
