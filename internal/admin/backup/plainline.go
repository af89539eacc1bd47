package backup

import (
	"bytes"
	"encoding/base64"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/cascade-kv/cascade/internal/shard"
)

// parsePlainLine reads a string's line in just the form that appendLine gives it, which nearly every line of
// a backup has. It costs a fraction of parseRecord, to which it leaves any other line and every error.
func parsePlainLine(line []byte) (it item, ok bool) {
	p := plainLine{rest: line, text: make([]byte, 0, len(line))}
	database, opened := p.opening()
	name := p.field(`"key":`, `"key_base64":"`, shard.MaxKeyBytes)
	it.Value = p.field(`,"value":`, `,"value_base64":"`, shard.MaxValueBytes)
	it.Key, ok = database.Store(name)
	if !opened || name == nil || it.Value == nil || !ok {
		return it, false
	}
	if !p.skip(`,"expires_at_ms":`) {
		return it, string(p.rest) == "}"
	}
	digits, closed := bytes.CutSuffix(p.rest, []byte("}"))
	at, err := strconv.ParseUint(string(digits), 10, 63)
	it.ExpiresAt = shard.WallTime(at)
	return it, closed && err == nil && digits[0] != '0' && at > maxSeconds
}

type plainLine struct {
	rest []byte
	text []byte // The fields so far.
}

func (p *plainLine) skip(prefix string) (found bool) {
	if found = len(p.rest) >= len(prefix) && string(p.rest[:len(prefix)]) == prefix; found {
		p.rest = p.rest[len(prefix):]
	}
	return found
}

// opening takes what comes before the key.
func (p *plainLine) opening() (_ shard.Database, ok bool) {
	if !p.skip(`{"database":`) {
		return 0, p.skip("{")
	}
	digits, rest, _ := bytes.Cut(p.rest, []byte(","))
	n, err := strconv.ParseUint(string(digits), 10, 16)
	if err != nil || digits[0] == '0' || n >= shard.Databases {
		return 0, false
	}
	p.rest = rest
	return shard.Database(n), true
}

// field returns nil unless one of the two forms comes next.
func (p *plainLine) field(asText, asBase64 string, limit int) []byte {
	start, length := len(p.text), 0
	var err error
	if p.skip(asText) {
		length = quotedLength(p.rest)
		p.text, err = jsontext.AppendUnquote(p.text, p.rest[:length])
	} else if p.skip(asBase64) {
		length = bytes.IndexByte(p.rest, '"') + 1
		p.text, err = base64.StdEncoding.AppendDecode(p.text, p.rest[:max(0, length-1)])
		if base64.StdEncoding.EncodedLen(len(p.text)-start) != length-1 { // It has skipped line ends.
			return nil
		}
	}
	if p.rest = p.rest[length:]; length == 0 || err != nil || len(p.text)-start > limit {
		return nil
	}
	return slices.Clip(p.text[start:])
}

// quotedLength returns that of the JSON string which b starts with, or zero if it has no end.
func quotedLength(b []byte) int {
	for end := 1; end < len(b); end++ {
		next := bytes.IndexByte(b[end:], '"')
		if next < 0 {
			break
		}
		end += next
		if backslashes := end - len(bytes.TrimRight(b[:end], `\`)); backslashes%2 == 0 {
			return end + 1
		}
	}
	return 0
}
