package respclient

import (
	"fmt"
	"strings"
	"testing"
)

func TestValuesAreReadInTurn(t *testing.T) {
	large := strings.Repeat("x", 2*bufferBytes)
	for input, want := range map[string]string{
		"+OK\r\n-ERR no\r\n:-7\r\n":              `+"OK" -"ERR no" :"-7" EOF`,
		"$4\r\na\r\nb\r\n$0\r\n\r\n":             `$"a\r\nb" $"" EOF`,
		"*2\r\n$-1\r\n*-1\r\n":                   `*2 nil nil EOF`,
		string(AppendCommand(nil, "GET", large)): `*2 $"GET" $"` + large + `" EOF`,
		"$999999\r\nx":                           "unexpected EOF",
		"$9999999999\r\n":                        `not RESP2: "$9999999999\r\n"`,
		"*-2\r\n":                                `not RESP2: "*-2\r\n"`,
		"%1\r\n":                                 `not RESP2: "%1\r\n"`,
		"\n":                                     `not RESP2: "\n"`,
	} {
		var got strings.Builder
		r := NewReader(strings.NewReader(input))
		reply, err := r.Next()
		for ; err == nil; reply, err = r.Next() {
			switch reply.Kind {
			case Nil:
				got.WriteString("nil ")
			case Array:
				fmt.Fprintf(&got, "*%d ", reply.Number)
			default:
				fmt.Fprintf(&got, "%c%q ", reply.Kind, reply.Text)
			}
		}
		if fmt.Fprint(&got, err); got.String() != want {
			t.Errorf("%.40q: got %.80s, want %.80s", input, &got, want)
		}
	}
}
