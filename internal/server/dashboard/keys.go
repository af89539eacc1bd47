package dashboard

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/cascade-kv/cascade/internal/shard"
)

// inDatabase matches how showKey writes a key of a numbered database.
var inDatabase = regexp.MustCompile(`^\(db (\d+)\) (.*)$`)

// showKey returns a stored key as users know it, as in "foo" or "(db 1) foo".
func showKey(key string) string {
	name := showName(string(shard.NameOf([]byte(key))))
	if db := shard.DatabaseOf([]byte(key)); db != 0 {
		return fmt.Sprintf("(db %d) %s", db, name)
	}
	return name
}

// showName returns plain text as it is. It quotes, as in Go, a name that would not survive
// being shown and typed in again.
func showName(name string) string {
	printable := utf8.ValidString(name) && !strings.ContainsFunc(name, func(r rune) bool { return !strconv.IsPrint(r) })
	if printable && parseKey(name) == name && strings.Join(strings.Fields(name), " ") == name {
		return name
	}
	return strings.ReplaceAll(strconv.Quote(name), "  ", ` \x20`) // A page shows several spaces as one.
}

// parseKey undoes showKey.
func parseKey(shown string) string {
	if parts := inDatabase.FindStringSubmatch(shown); parts != nil {
		if db, err := strconv.Atoi(parts[1]); err == nil && db < shard.Databases {
			return string(shard.Database(db).Prefix()) + parseName(parts[2])
		}
	}
	return parseName(shown)
}

// parseName undoes showName.
func parseName(shown string) string {
	if name, err := strconv.Unquote(shown); err == nil && shown[0] == '"' {
		return name
	}
	return shown
}
