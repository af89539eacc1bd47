package sim

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

func TestRepeatedPausesOfSeveralMachinesShortenNoLife(t *testing.T) {
	t.Parallel()
	const seed Seed = 1535596096
	bug := knownbug.Always(t, "repeated-pauses-shorten-a-life", `W3: .* counts a life from -\d+ ms`)
	if _, err := Random(seed, traceOutput(t)); err != nil {
		bug.Error(err)
	}
}
