package dashboard

import (
	"strconv"
	"strings"
	"unicode/utf8"
)

// showKey returns plain text as it is. It quotes, as in Go, a key that would not survive
// being shown and typed in again.
func showKey(key string) string {
	printable := utf8.ValidString(key) && !strings.ContainsFunc(key, func(r rune) bool { return !strconv.IsPrint(r) })
	if printable && parseKey(key) == key && strings.Join(strings.Fields(key), " ") == key {
		return key
	}
	return strings.ReplaceAll(strconv.Quote(key), "  ", ` \x20`) // A page shows several spaces as one.
}

// parseKey undoes showKey.
func parseKey(shown string) string {
	if key, err := strconv.Unquote(shown); err == nil && shown[0] == '"' {
		return key
	}
	return shown
}
