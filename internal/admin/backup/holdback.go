package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/cascade-kv/cascade/internal/shard"
)

// holdback has the lines that continue a stored key of another type, and that a later line may make void by replacing the key.
// A killed import may have stored that later line already. The zero value holds none back.
type holdback struct {
	mayBeReplaced func(key []byte, after Line, now shard.WallTime) bool
	lines         map[string]Line // The first for each key.
	again         bool            // The run follows another.
}

// voidsEarlier reports that nothing of a key's earlier lines outlasts a row. An expired one leaves no key,
// so an earlier run may have gone on to continue it as another type.
func (h *holdback) voidsEarlier(row item, now shard.WallTime) bool {
	return !row.continues || h.again && row.Due(now)
}

// takes reports that a row must not be stored. It sees every row, in order.
func (h *holdback) takes(row item, line Line, misfits bool, now shard.WallTime) bool {
	_, held := h.lines[string(row.Key)]
	switch {
	case h.voidsEarlier(row, now):
		delete(h.lines, string(row.Key))
		return misfits // An expired line leaves alone what later ones have stored.
	case !held && misfits && h.mayBeReplaced != nil && h.mayBeReplaced(row.Key, line, now):
		h.lines[string(row.Key)] = line
		return true
	}
	return held
}

// limit returns the last line, of those through one, before which none is held back. Its error is that of the next.
func (h *holdback) limit(through Line) (_ Line, err error) {
	for key, line := range h.lines {
		if line <= through {
			through, err = line-1, continuesAnotherType(line, []byte(key))
		}
	}
	return through, err
}

func continuesAnotherType(line Line, key []byte) error {
	return fmt.Errorf("line %d: it continues the key %.100q, which is of another type", line, key)
}

// holdbackFor looks ahead in a file, once it has to. It cannot in a pipe, where only a run that follows another hopes for the best.
func holdbackFor(ctx context.Context, r io.Reader, again bool) *holdback {
	h := &holdback{mayBeReplaced: func([]byte, Line, shard.WallTime) bool { return again }, lines: map[string]Line{}, again: again}
	file, ok := r.(io.ReaderAt)
	if !ok {
		return h
	}
	if _, err := file.ReadAt(make([]byte, 1), 0); err != nil && !errors.Is(err, io.EOF) {
		return h
	}
	var replaced map[xxh3.Uint128]Line
	h.mayBeReplaced = func(key []byte, after Line, now shard.WallTime) bool {
		if replaced == nil {
			replaced = h.lastReplacements(ctx, file, after, now)
		}
		return replaced[xxh3.Hash128(key)] > after
	}
	return h
}

// lastReplacements returns the last line that replaces each key which a line from first on has continued, by a hash of the key.
func (h *holdback) lastReplacements(ctx context.Context, file io.ReaderAt, first Line, now shard.WallTime) map[xxh3.Uint128]Line {
	last := map[xxh3.Uint128]Line{}
	lookAhead(file, first, func(row item, line Line) error {
		if key := xxh3.Hash128(row.Key); !h.voidsEarlier(row, now) {
			last[key] = cmp.Or(last[key], line)
		} else if last[key] != 0 {
			last[key] = line
		}
		return ctx.Err()
	})
	return last
}
