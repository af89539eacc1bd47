package glob

import (
	"bytes"
	"math"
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
			if !matches(pattern, text) || !bytes.HasPrefix(text, Prefix(pattern)) {
				t.Errorf("%q with the prefix %q leaves out %q", pattern, Prefix(pattern), text)
			}
		}
		for text := range bytes.SplitSeq([]byte(c.others), []byte(",")) {
			if c.others != "" && matches(pattern, text) {
				t.Errorf("%q takes %q", pattern, text)
			}
		}
	}
}

func matches(pattern, text []byte) bool {
	fits, _ := Match(pattern, text, math.MaxInt)
	return fits
}

func TestASlowMatchIsCountedAndStopsAtItsLimit(t *testing.T) {
	const length, limit = 1000, 5000
	text := bytes.Repeat([]byte("a"), 2*length)
	for _, pattern := range []string{"*[" + strings.Repeat("b", length) + "]", "*" + strings.Repeat("a", length) + "b"} {
		if _, steps := Match([]byte(pattern), text, math.MaxInt); steps < length*length {
			t.Errorf("%.9s was counted as %d steps", pattern, steps)
		}
		if fits, steps := Match([]byte(pattern), text, limit); fits || steps <= limit || steps > limit+len(pattern) {
			t.Errorf("%.9s gave %t after %d steps, with a limit of %d", pattern, fits, steps, limit)
		}
	}
}
