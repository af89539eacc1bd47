package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/protocol/command"
)

// printable returns plain text as it is, and anything else as a Go string
// literal. Text that starts with a quote is not plain, so the two cannot be confused.
func printable(s string) string {
	plain := s != "" && s[0] != '"' && utf8.ValidString(s) && !strings.ContainsFunc(s, func(r rune) bool { return !strconv.IsPrint(r) })
	if plain {
		return s
	}
	return strconv.Quote(s)
}

// printValue writes a value's exact bytes, except to a terminal.
func printValue(w io.Writer, value []byte) error {
	if file, ok := w.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			value = []byte(printable(string(value)) + "\n")
		}
	}
	_, err := w.Write(value)
	return err
}

func expiryNote(at time.Time) string {
	if at.IsZero() {
		return ""
	}
	return " expires " + at.UTC().Format(time.RFC3339)
}

func printEvent(w io.Writer, event cascade.Event, watched cascade.Database) error {
	var lines []byte
	for _, c := range event.Changes {
		if c.Database != watched { // A shard has several.
			c.Key = fmt.Sprintf("(database %d) %s", c.Database, c.Key)
		}
		switch c.Kind {
		case cascade.KeyPut:
			lines = fmt.Appendf(lines, "%d\tput\t%s\t%s\n", event.Position, printable(c.Key), printable(string(c.Value)))
		case cascade.ExpiryChanged:
			lines = fmt.Appendf(lines, "%d\texpire\t%s\t%s\n", event.Position, printable(c.Key), cmp.Or(strings.TrimPrefix(expiryNote(c.ExpiresAt), " expires "), "never"))
		case cascade.MembersChanged:
			lines = appendMemberChanges(lines, event.Position, &c)
		case cascade.KeyDeleted:
			lines = fmt.Appendf(lines, "%d\tdel\t%s\n", event.Position, printable(c.Key))
		case cascade.TagDeleted:
			if c.Database != 0 {
				lines = fmt.Appendf(lines, "%d\tflush\t%d\n", event.Position, c.Database)
			} else {
				lines = fmt.Appendf(lines, "%d\tdel-tag\t%s\n", event.Position, printable(c.Key))
			}
		}
	}
	_, err := w.Write(lines)
	return err
}

func appendMemberChanges(lines []byte, at cascade.Position, c *cascade.Change) []byte {
	key := printable(c.Key)
	if c.Whole {
		lines = fmt.Appendf(lines, "%d\tnew-%s\t%s\n", at, c.Type, key)
	}
	for _, m := range c.Members {
		lines = fmt.Appendf(lines, "%d\tput-member\t%s\t%s\n", at, key, memberFields(c.Type, m))
	}
	for _, name := range c.Removed {
		lines = fmt.Appendf(lines, "%d\tdel-member\t%s\t%s\n", at, key, printable(name))
	}
	return lines
}

func memberFields(t cascade.Type, m cascade.Member) string {
	switch t {
	case cascade.TypeHash, cascade.TypeList, cascade.TypeStream:
		return printable(m.Name) + "\t" + printable(string(m.Value))
	case cascade.TypeSortedSet:
		return printable(m.Name) + "\t" + string(command.AppendScore(nil, m.Score))
	default:
		return printable(m.Name)
	}
}

// listMembers prints a line for each member, behind a prefix.
func listMembers(w io.Writer, prefix string, t cascade.Type, members iter.Seq2[cascade.Member, error]) error {
	out := bufio.NewWriter(w)
	for m, err := range members {
		if err == nil {
			_, err = fmt.Fprintln(out, prefix+memberFields(t, m))
		}
		if err != nil {
			return cmp.Or(out.Flush(), err)
		}
	}
	return out.Flush()
}

func printDocument[T any](w io.Writer, document T) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(document)
}
