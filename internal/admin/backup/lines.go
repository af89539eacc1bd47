package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// maxLineBytes fits the largest row with every byte escaped in six.
	maxLineBytes  = 8 << 20
	ioBufferBytes = 256 << 10
	// As seconds, these are the years 2001 to 2286. No stored row expires between them.
	minSeconds, maxSeconds = 1e9, 1e10
	// lineSpace may surround a record. Joining files leaves byte order marks inside.
	lineSpace = " \t\r\ufeff"
)

// Line numbers the lines of an input from 1, blank ones included.
type Line int64

// appendLine adds an item as one line of JSON.
func appendLine(dst []byte, row item) []byte {
	dst = append(dst, '{')
	if database := shard.DatabaseOf(row.Key); database != 0 {
		dst = append(strconv.AppendInt(append(dst, `"database":`...), int64(database), 10), ',')
	}
	dst = appendField(dst, "key", shard.NameOf(row.Key))
	return appendLineEnd(appendContents(dst, row), row.ExpiresAt)
}

// appendContents adds the fields that say what an item holds.
func appendContents(dst []byte, row item) []byte {
	if row.Type.IsCollection() {
		return appendMembers(dst, row)
	}
	return appendField(append(dst, ','), "value", row.Value)
}

func appendLineEnd(dst []byte, expiresAt shard.WallTime) []byte {
	return append(appendDeadline(dst, expiresAt), "}\n"...)
}

// appendDeadline adds that of a key or a field, unless it has none.
func appendDeadline(dst []byte, at shard.WallTime) []byte {
	if at == 0 {
		return dst
	}
	return strconv.AppendInt(append(dst, `,"expires_at_ms":`...), int64(at), 10)
}

func appendField(dst []byte, name string, b []byte) []byte {
	dst = append(append(dst, '"'), name...)
	if utf8.Valid(b) {
		dst, _ = jsontext.AppendQuote(append(dst, `":`...), b) // It fails only on invalid UTF-8.
		return dst
	}
	return append(base64.StdEncoding.AppendEncode(append(dst, `_base64":"`...), b), '"')
}

// record is a line. encoding/json would not do to read it, since that silently
// replaces invalid UTF-8 and lone surrogates, and takes a field twice.
type record struct {
	Database    wholeNumber    `json:"database"`
	Key         *string        `json:"key"`
	KeyBase64   *string        `json:"key_base64"`
	Value       *string        `json:"value"`
	ValueBase64 *string        `json:"value_base64"`
	ExpiresAt   *wholeNumber   `json:"expires_at_ms"`
	Type        string         `json:"type"`
	Members     []memberRecord `json:"members"`
	Continues   bool           `json:"continues"`
}

// wholeNumber may be written as 1.9e12 or with ".0", as data frames write a column
// that has gaps.
type wholeNumber int64

func (n *wholeNumber) UnmarshalJSON(text []byte) error {
	whole, err := strconv.ParseInt(string(text), 10, 64)
	if f, notNumber := strconv.ParseFloat(string(text), 64); err != nil && notNumber == nil && f == math.Trunc(f) && math.Abs(f) < 1<<53 {
		whole, err = int64(f), nil
	}
	*n = wholeNumber(whole)
	return err
}

var strict = json.RejectUnknownMembers(true)

// parseLine returns a row that shares no memory with line.
func parseLine(line []byte) (item, error) {
	if row, ok := parsePlainLine(line); ok {
		return row, nil
	}
	return parseRecord(line)
}

func parseRecord(line []byte) (row item, err error) {
	var r record
	if err := json.Unmarshal(line, &r, strict); err != nil {
		return row, cmp.Or(explainOtherFile(line), explainJSON(err))
	}
	if row.Key, err = parseField("key", r.Key, r.KeyBase64, shard.MaxKeyBytes); err != nil {
		return row, err
	}
	if row.Key, err = storedKey(int64(r.Database), row.Key); err != nil {
		return row, err
	}
	if r.Type != "" || r.Members != nil || r.Continues {
		err = r.parseMembers(&row)
	} else {
		row.Value, err = parseField("value", r.Value, r.ValueBase64, shard.MaxValueBytes)
	}
	if err != nil {
		return row, err
	}
	row.ExpiresAt, err = parseDeadline(r.ExpiresAt)
	return row, err
}

// parseDeadline takes that of a key or a field, or nil.
func parseDeadline(given *wholeNumber) (shard.WallTime, error) {
	switch {
	case given == nil:
		return 0, nil
	case *given <= 0:
		return 0, errors.New(`"expires_at_ms" must be above zero; leave it out for a row that never expires`)
	case minSeconds <= *given && *given <= maxSeconds:
		return 0, fmt.Errorf(`"expires_at_ms" is %d, which is in 1970 and would delete the key; if it is in seconds, multiply it by 1000`, *given)
	}
	return shard.WallTime(*given), nil
}

var errDatabase = fmt.Errorf(`"database" must be a whole number from 0 to %d`, shard.Databases-1)

func storedKey(database int64, name []byte) ([]byte, error) {
	if database < 0 || database >= shard.Databases {
		return nil, errDatabase
	}
	key, ok := shard.Database(database).Store(name)
	if !ok {
		return nil, fmt.Errorf("the key %.100q is Cascade's own", name)
	}
	return key, nil
}

func parseField(name string, text, encoded *string, limit int) (b []byte, err error) {
	switch {
	case (text == nil) == (encoded == nil):
		return nil, fmt.Errorf(`a record needs exactly one of "%s" and "%[1]s_base64"`, name)
	case text != nil:
		b = []byte(*text)
	default:
		if b, err = base64.StdEncoding.DecodeString(*encoded); err != nil {
			return nil, fmt.Errorf(`"%s_base64": %w`, name, err)
		}
	}
	if len(b) > limit {
		return nil, fmt.Errorf("the %s has %d bytes; the limit is %d", name, len(b), limit)
	}
	return b, nil
}

// explainOtherFile returns an error if a line is the start of an RDB file or a compressed one.
func explainOtherFile(line []byte) error {
	if bytes.HasPrefix(line, []byte("REDIS0")) || bytes.HasPrefix(line, []byte("VALKEY")) {
		return errors.New("the input is an RDB file; use `cascade import --from FILE`")
	}
	for magic, unpack := range map[string]string{
		"\x1f\x8b": "gzip -dc", "\x28\xb5\x2f\xfd": "zstd -dc", "BZh": "bzip2 -dc", "\xfd7zXZ": "xz -dc", "PK\x03\x04": "unzip -p",
	} {
		if bytes.HasPrefix(line, []byte(magic)) {
			return fmt.Errorf("the input is compressed; pipe it in from `%s FILE`", unpack)
		}
	}
	return nil
}

// explainJSON speaks of the record's fields instead of Go's types.
func explainJSON(err error) error {
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Errorf("not valid JSON at byte %d: %w", syntax.ByteOffset+1, syntax.Err)
	}
	meaning, ok := errors.AsType[*json.SemanticError](err)
	if !ok {
		return err
	}
	switch field := meaning.JSONPointer.LastToken(); {
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("unknown field %.40q; the fields are key, value, key_base64, value_base64, expires_at_ms and database, and in a collection type, members and continues", field)
	case field == "":
		return errors.New("a line must hold one JSON object")
	case field == "expires_at_ms":
		return fmt.Errorf("%q must be a whole number of milliseconds since 1970", field)
	case field == "members" || meaning.JSONPointer.Parent().LastToken() == "members":
		return errors.New(`"members" must be a list of objects, such as [{"name":"a"}]`)
	case field == "database":
		return errDatabase
	case field == "score":
		return errors.New(`"score" must be a number, "inf" or "-inf"`)
	case field == "continues":
		return errors.New(`"continues" must be true or false`)
	default:
		return fmt.Errorf("%q must be a string", field)
	}
}

// readLines gives to emit the rows of r from line first on, and returns the number of the last line.
// It stops at the first bad line.
func readLines(r io.Reader, first Line, emit emitter) (Line, error) {
	return scanLines(r, func(text []byte, at Line) error {
		if at < first {
			return nil
		}
		row, err := parseLine(text)
		if err != nil {
			return fmt.Errorf("line %d: %w", at, err)
		}
		return emit(row, at)
	})
}

// scanLines visits the lines that are not blank, and returns the number of the last line.
func scanLines(r io.Reader, visit func([]byte, Line) error) (Line, error) {
	lines, at := bufio.NewScanner(r), Line(0)
	lines.Buffer(make([]byte, ioBufferBytes), maxLineBytes)
	lines.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		return bufio.ScanLines(data, atEOF && lines.Err() == nil) // After a failed read, the last line may be cut short.
	})
	for lines.Scan() {
		text := bytes.Trim(lines.Bytes(), lineSpace)
		if at++; len(text) == 0 {
			continue
		}
		if err := visit(text, at); err != nil {
			return at, err
		}
	}
	switch err := lines.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return at, fmt.Errorf("line %d: it is longer than %d bytes, which no string needs; a collection can go on in further lines", at+1, maxLineBytes)
	case err != nil:
		return at, fmt.Errorf("line %d: %w", at+1, err)
	}
	return at, nil
}
