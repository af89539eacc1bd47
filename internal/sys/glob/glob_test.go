package glob

import (
	"bytes"
	"strings"
	"testing"
)

func TestMatch(t *testing.T) {
	for _, c := range []struct{ pattern, fitting, others string }{
		{"*", ",a/b", ""}, {"", "", "a"}, {"h?llo", "hello,h\xffllo", "hllo"}, {"h*l*o", "hlo,hellolo", "hellol"},
		{"[ae]", "a,e", "b,ae"}, {"[^a-c]x", "dx", "bx,x"}, {"[c-a]", "b", "d"}, {`a\*`, "a*", "ab"}, {`[\]]`, "]", `\`},
		{"a[bc", "ab", "a["}, {`a\`, `a\`, "a"}, {strings.Repeat("a*", 50) + "b", strings.Repeat("a", 60) + "b", strings.Repeat("a", 1000)},
	} {
		pattern := []byte(c.pattern)
		for text := range bytes.SplitSeq([]byte(c.fitting), []byte(",")) {
			if !Match(pattern, text) || !bytes.HasPrefix(text, Prefix(pattern)) {
				t.Errorf("%q with the prefix %q leaves out %q", pattern, Prefix(pattern), text)
			}
		}
		for text := range bytes.SplitSeq([]byte(c.others), []byte(",")) {
			if c.others != "" && Match(pattern, text) {
				t.Errorf("%q takes %q", pattern, text)
			}
		}
	}
}
