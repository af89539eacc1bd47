package backup

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/textfile"
)

// rewrite reads JSON Lines as an import does, and writes them as an export does.
func rewrite(r io.Reader) (string, error) {
	var out []byte
	_, err := readLines(textfile.NewReader(r), 1, func(row item, _ Line) error {
		out = appendLine(out, row)
		return nil
	})
	return string(out), err
}

func TestAnyRowSurvivesItsLine(t *testing.T) {
	text := rapid.Map(rapid.String(), func(s string) []byte { return []byte(s) })
	field := rapid.OneOf(rapid.SliceOfN(rapid.Byte(), 0, 64), text.Filter(func(b []byte) bool { return len(b) <= shard.MaxKeyBytes }))
	rapid.Check(t, func(t *rapid.T) {
		want := shard.Row{Key: field.Draw(t, "key"), Value: field.Draw(t, "value"), ExpiresAt: shard.WallTime(rapid.OneOf(rapid.Int64Range(0, minSeconds-1), rapid.Int64Min(maxSeconds+1)).Draw(t, "expiry"))}
		line := appendLine(nil, item{Row: want})
		got, err := parseLine(line)
		if err != nil || !bytes.Equal(got.Key, want.Key) || !bytes.Equal(got.Value, want.Value) || got.ExpiresAt != want.ExpiresAt {
			t.Fatalf("%s gave %v, %v", line, got, err)
		}
	})
	largest := string(appendLine(nil, item{Row: shard.Row{Key: make([]byte, shard.MaxKeyBytes), Value: make([]byte, shard.MaxValueBytes)}}))
	if got, err := rewrite(strings.NewReader(largest)); got != largest {
		t.Fatalf("the longest line: %v", err)
	}
}

func TestFilesReadAlikeHoweverTheyWereSaved(t *testing.T) {
	const clean = `{"key":"é","value":"a\r\n"}` + "\n" + `{"key_base64":"/w==","value":"","expires_at_ms":7}` + "\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	must(t, err)
	for name, text := range map[string]string{
		"clean": clean, "BOM": "\ufeff" + clean, "UTF-16": utf16, "no last newline": strings.TrimSpace(clean),
		"CRLF":        strings.ReplaceAll(clean, "\n", "\r\n"),
		"blank lines": "\n" + strings.ReplaceAll(clean, "\n", " \n\t\r\n\n"),
		"float":       strings.Replace(clean, ":7}", ":7.0}", 1), "exponent": strings.Replace(clean, ":7}", ":0.7e+1}", 1),
		"joined": strings.Replace(clean, "\n", "\n\ufeff", 1),
	} {
		if got, err := rewrite(strings.NewReader(text)); got != clean || err != nil {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func TestABadLineIsNamedAndEndsTheInput(t *testing.T) {
	const good = `{"key":"k","value":"v"}` + "\n"
	tooLarge := `{"key":"k","value":"` + strings.Repeat("x", shard.MaxValueBytes+1) + `"}`
	for _, c := range [][2]string{
		{`{"key":"k","value":"v"`, "not valid JSON"},
		{`{"key":"k","value":"v"}{"key":"j","value":"v"}`, "not valid JSON at byte 24"},
		{"{\"key\":\"k\",\"value\":\"\xe9\"}", "invalid UTF-8"},
		{`{"key":"k","value":"\ud800"}`, "surrogate"},
		{`{"key":"k","value":"v","key":"j"}`, "duplicate"},
		{`["k","v"]`, "one JSON object"},
		{`{"key":"k","value":1}`, `"value" must be a string`},
		{`{"key":"k","value":null}`, `exactly one of "value"`},
		{`{"key":"k","key_base64":"aw==","value":""}`, `exactly one of "key"`},
		{`{"key":"k","value_base64":"!"}`, "illegal base64"},
		{`{"key":"k","value":"v","ttl":5}`, `unknown field "ttl"`},
		{`{"key":"k","value":"v","expires_at_ms":"soon"}`, "whole number"},
		{`{"key":"k","value":"v","expires_at_ms":0}`, "above zero"},
		{`{"key":"k","value":"v","expires_at_ms":1893456000}`, "in seconds"},
		{"REDIS0011\xfa", "import --from"},
		{"VALKEY080\xfa", "import --from"},
		{"\x1f\x8b\x08", "compressed; pipe it in from `gzip -dc"},
		{`{"key":"k","type":"queue","members":[{"name":"a"}]}`, `"hash", "list", "set", "stream" or "zset"`},
		{`{"key":"k","type":"stream","members":[{"name":"entry 1-0","value":"*2\r\n$1\r\na\r\n"}]}`, `a "stream" has no member`},
		{`{"key":"k","type":"stream","members":[{"name":"pending 9:g 1-0","value":""}]}`, `a "stream" has no member`},
		{`{"key":"k","type":"list","members":[{"value":"a"}]}`, `has a "place" and a "value"`},
		{`{"key":"k","type":"list","members":[{"place":18014398509481985,"value":"a"}]}`, `a "place" is a whole number within`},
		{`{"key":"k","type":"list","members":[{"place":1,"value":"a"},{"place":1,"value":"b"}]}`, `member 2: the name or place "1" is given twice`},
		{`{"key":"k","type":"set","members":[{"name":"a","place":1}]}`, `only a member of a "list"`},
		{`{"key":"k","type":"set","members":[]}`, "not empty"},
		{`{"key":"k","type":"set","members":["a"]}`, "a list of objects"},
		{`{"key":"k","type":"set","members":[{"name":"a","value":"v"}]}`, `only a member of a "hash"`},
		{`{"key":"k","type":"zset","members":[{"name":"a"}]}`, `has a "score"`},
		{`{"key":"k","type":"zset","members":[{"name":"a","score":"nan"}]}`, `"score" must be a number`},
		{`{"key":"k","type":"hash","members":[{"name":"a","value":"1"},{"name":"a","value":"2"}]}`, `member 2: the name or place "a" is given twice`},
		{tooLarge, "the limit is 1048576"},
		{strings.Repeat("x", maxLineBytes), "longer than"},
	} {
		got, err := rewrite(strings.NewReader(good + "\n" + c[0] + "\n" + good))
		if got != good || err == nil || !strings.HasPrefix(err.Error(), "line 3: ") || !strings.Contains(err.Error(), c[1]) {
			t.Errorf("%.50s: got %q, %v", c[0], got, err)
		}
	}
	broken := errors.New("the disk broke")
	if got, err := rewrite(io.MultiReader(strings.NewReader(good+`{"ke`), iotest.ErrReader(broken))); got != good || !errors.Is(err, broken) {
		t.Errorf("a failed read: got %q, %v", got, err)
	}
}

func TestBrokenUTF16EndsTheInputAtItsLine(t *testing.T) {
	good := `{"key":"` + "\ufffd" + `","value":"` + strings.Repeat("😀x", 5000) + `"}` + "\n"
	for order, half := range map[unicode.Endianness]string{unicode.LittleEndian: "\x3d\xd8", unicode.BigEndian: "\xdc\x00"} {
		encode := func(mark unicode.BOMPolicy, text string) string {
			encoded, err := unicode.UTF16(order, mark).NewEncoder().String(text)
			must(t, err)
			return encoded
		}
		start := encode(unicode.UseBOM, good+`{"key":"k`)
		for _, text := range []string{start + half + encode(unicode.IgnoreBOM, `","value":""}`+"\n"+good), start + half, start + "x"} {
			for _, r := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
				if got, err := rewrite(r); got != good || err == nil || !strings.HasPrefix(err.Error(), "line 2: the UTF-16") {
					t.Errorf("got %d of %d bytes, and %v", len(got), len(good), err)
				}
			}
		}
	}
}

func TestThePlainParserAgreesWithTheGeneralOne(t *testing.T) {
	letter := rapid.SampledFrom([]byte("a0=\"\\}, \r\xff"))
	rapid.Check(t, func(t *rapid.T) {
		row := shard.Row{Key: rapid.SliceOfN(letter, 0, 6).Draw(t, "key"), Value: rapid.SliceOfN(letter, 0, 6).Draw(t, "value")}
		row.ExpiresAt = rapid.SampledFrom([]shard.WallTime{0, maxSeconds + 1, 1 << 62}).Draw(t, "expiry")
		line := bytes.TrimSpace(appendLine(nil, item{Row: row}))
		if _, ok := parsePlainLine(line); !ok {
			t.Fatalf("%s is not plain", line)
		}
		slip := rapid.SliceOfN(letter, 0, 1).Draw(t, "slip")
		for i := range 2 * len(line) {
			changed := slices.Concat(line[:i/2], slip, line[i/2+i%2:])
			if got, ok := parsePlainLine(changed); ok {
				if want, err := parseRecord(changed); err != nil || got.canonical() != want.canonical() {
					t.Fatalf("%q gave %v, want %v, %v", changed, got, want, err)
				}
			}
		}
	})
}
