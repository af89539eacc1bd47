package migrate

import (
	"context"

	"github.com/cascade-kv/cascade/internal/protocol/command"
)

// A source sends a consumer group's reads as XCLAIMs, which move the group and not its count of entries read. Newer
// ones send that count behind them, in an XGROUP SETID. Without it the group's lag would be too high for good.

type streamGroup struct{ key, group string }

// uncountedGroups have been moved since they last got their count.
type uncountedGroups map[streamGroup]struct{}

// note takes a replicated command. The name is in lower case.
func (u uncountedGroups) note(name string, words [][]byte) {
	switch {
	case name == "xclaim" && len(words) > 2:
		u[streamGroup{string(words[1]), string(words[2])}] = struct{}{}
	case name == "xgroup" && len(words) > 3 && (command.Is(words[1], "setid") || command.Is(words[1], "destroy")):
		delete(u, streamGroup{string(words[2]), string(words[3])})
	}
}

// recountGroups copies the streams of such groups again. It runs only at the end, since a busy group is always among them.
func (f *follower) recountGroups(ctx context.Context) error {
	keys := map[string]struct{}{}
	for g := range f.uncounted {
		if f.stored.has([]byte(g.key)) {
			keys[g.key] = struct{}{}
		}
	}
	clear(f.uncounted)
	return f.copyAgain(ctx, keys)
}
