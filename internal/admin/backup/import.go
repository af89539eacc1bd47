package backup

import (
	"context"
	"fmt"
	"io"
	"math"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/textfile"
)

// AwaitStrays waits until no write that a killed import left on its way can land, and
// overwrite the lines that follow it. It first hears from every primary, since the clock
// of one that is paused may stand still.
func (c *Cluster) AwaitStrays(ctx context.Context) error {
	err := eachShardBy(ctx, c.shards, batchesInFlight, func(ctx context.Context, id shard.ID) error {
		_, err := c.committed(ctx, id)
		return err
	})
	if err != nil {
		return err
	}
	return clock.Sleep(ctx, drainTime)
}

// Import stores the rows in r's JSON Lines, from line first on. It stops at a bad
// line, with every line before it stored and none after it. Even with an error, the
// result says where to go on from.
func (c *Cluster) Import(ctx context.Context, r io.Reader, first Line) (Loaded, error) {
	return c.importLines(ctx, r, first, first > 1)
}

// ImportAgain is Import for a run that follows an interrupted one, even if from the first line. From a pipe, it
// stores the lines after one that continues a key of another type, and fails at the end unless one of them has replaced that key.
func (c *Cluster) ImportAgain(ctx context.Context, r io.Reader, first Line) (Loaded, error) {
	return c.importLines(ctx, r, first, true)
}

func (c *Cluster) importLines(ctx context.Context, r io.Reader, first Line, again bool) (Loaded, error) {
	var through atomic.Int64
	through.Store(int64(first - 1))
	defer report(c.progress, func() string { return fmt.Sprintf("stored through line %d", through.Load()) })()
	source := func(emit emitter) error {
		known := expiries{}
		last, err := scanLines(textfile.NewReader(r), func(text []byte, line Line) error {
			row, err := parseLine(text)
			if err == nil {
				row = known.carry(row, c.now())
			}
			if line < first {
				return nil
			}
			if err == nil {
				if err = checkImported(row); err == nil {
					return emit(row, line)
				}
			} else if homes := parseHomes(text); homes != nil {
				err = c.requireHomes(homes, line)
			}
			if err != nil {
				return fmt.Errorf("line %d: %w", line, err)
			}
			return nil
		})
		if err == nil && last < first-1 {
			return fmt.Errorf("the input ends at line %d, before line %d", last, first)
		}
		return err
	}
	return c.load(ctx, nil, holdbackFor(ctx, r, again), first-1, source, func(_ context.Context, done Loaded) error {
		through.Store(int64(done.Through))
		return nil
	})
}

// lookAhead visits a file's rows from line first on, up to a bad line. The import itself reports that, and gets no further.
func lookAhead(file io.ReaderAt, first Line, visit emitter) {
	_, _ = scanLines(textfile.NewReader(io.NewSectionReader(file, 0, math.MaxInt64)), func(text []byte, line Line) error {
		if line < first {
			return nil
		}
		row, err := parseLine(text)
		if err == nil {
			return visit(row, line)
		} else if parseHomes(text) != nil {
			return nil
		}
		return err
	})
}

func checkImported(row item) error {
	if shard.Reserved(row.Key) {
		return fmt.Errorf("the key %.100q belongs to a restore, which had not finished when this was exported", row.Key)
	}
	return checkExpiryUnit(row.ExpiresAt)
}

// checkExpiryUnit refuses what is a date of this century in a finer unit. A restore makes no such
// guess, since a client may have given a key that very time.
func checkExpiryUnit(at shard.WallTime) error {
	const centuryStart, centuryEnd shard.WallTime = 946_684_800_000, 4_102_444_800_000
	for _, unit := range [...]struct {
		name     string
		perMilli shard.WallTime
	}{{"microseconds", 1e3}, {"nanoseconds", 1e6}} {
		if millis := at / unit.perMilli; centuryStart <= millis && millis < centuryEnd {
			return fmt.Errorf(`"expires_at_ms" is %d, which is over 30,000 years away; if it is in %s, divide it by %d`, at, unit.name, unit.perMilli)
		}
	}
	return nil
}
