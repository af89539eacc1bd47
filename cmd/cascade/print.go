package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cascade-kv/cascade"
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

func printEvent(w io.Writer, event cascade.Event) error {
	var lines []byte
	for _, c := range event.Changes {
		switch c.Kind {
		case cascade.KeyPut:
			lines = fmt.Appendf(lines, "%d\tput\t%s\t%s\n", event.Position, printable(c.Key), printable(string(c.Value)))
		case cascade.KeyDeleted:
			lines = fmt.Appendf(lines, "%d\tdel\t%s\n", event.Position, printable(c.Key))
		case cascade.TagDeleted:
			lines = fmt.Appendf(lines, "%d\tdel-tag\t%s\n", event.Position, printable(c.Key))
		}
	}
	_, err := w.Write(lines)
	return err
}

func printDocument[T any](w io.Writer, document T) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(document)
}
