package route

import (
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAWriterYieldsOnlyUntilConfirmedCallersAreBack(t *testing.T) {
	t.Parallel()
	confirmed := wire.Response{Verb: wire.Change}
	for name, c := range map[string]struct {
		answer                 wire.Response
		frames, each, expected int
	}{
		"a few writes at a time": {confirmed, 100, manyReturning - 1, 0},
		"reads":                  {wire.Response{Verb: wire.Get}, 1, responseBatch, 0},
		"refusals":               {wire.Response{Verb: wire.Change, Refusal: *ErrFlood}, 1, responseBatch, 0},
		"many writes":            {confirmed, 2, responseBatch, 2 * responseBatch},
		"a burst":                {confirmed, 1000, responseBatch, mostReturning},
	} {
		var r returning
		for range c.frames {
			r.answered(slices.Repeat([]wire.Response{c.answer}, c.each))
		}
		yields := 0
		for ; r.expected(); r.sent(1) {
			yields++
		}
		if yields != c.expected {
			t.Errorf("after %s, the writer yields for %d calls, and should for %d", name, yields, c.expected)
		}
	}
}
