package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// newest is the moment of a restore that takes all that an archive has.
const newest shard.WallTime = math.MaxInt64

// cut fixes what a restore takes from an archive. Every run of the restore uses the same, however the archive grows.
type cut struct {
	Archive time.Time       `json:"archive"` // When it was started.
	At      shard.WallTime  `json:"at_ms"`
	Ends    []segmentNumber `json:"ends"` // By group.
}

func (c *cut) String() string {
	if c.At == newest {
		return "up to its end"
	}
	return "as of " + timeText(c.At)
}

// unfinishedCut returns the cut that the cluster's locks hold, if any do.
func (c *Cluster) unfinishedCut(ctx context.Context) (*cut, error) {
	var found atomic.Pointer[cut]
	err := eachShardBy(ctx, c.shards, batchesInFlight, func(ctx context.Context, id shard.ID) error {
		if found.Load() != nil {
			return nil
		}
		rows, _, err := c.get(ctx, id, shard.RestoreLock(id, c.shards))
		if value := new(lockValue); err == nil && json.Unmarshal(rows[0].Value, value) == nil && value.Cut != nil {
			found.Store(value.Cut)
		}
		return err
	})
	return found.Load(), err
}

// openArchive chooses each shard's base for the moment.
func (o Origin) openArchive(ctx context.Context, earlier func(context.Context) (*cut, error)) (*source, error) {
	a, err := readArchive(ctx, o.Store)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no backup: it has no %s or %s", o.Store, manifestName, archiveName)
	} else if err != nil {
		return nil, err
	}
	c := &cut{Archive: a.Started, At: newest, Ends: make([]segmentNumber, len(a.Groups))}
	if !o.At.IsZero() {
		c.At = shard.WallTime(o.At.UnixMilli())
	}
	if begun, err := earlier(ctx); err != nil {
		return nil, err
	} else if begun != nil && begun.Archive.Equal(c.Archive) && len(begun.Ends) == len(c.Ends) {
		if begun.At != c.At {
			return nil, fmt.Errorf("the cluster holds an unfinished restore of this archive %s; finish that with --resume, or restore into a new cluster", begun)
		}
		return a.sourceAt(ctx, begun)
	}
	for ; ; clear(c.Ends) {
		s, err := a.sourceAt(ctx, c)
		// An archiver may be about to store a moment that has only just passed.
		if err != nil || c.At <= s.covers.until || time.Since(o.At).Abs() > maxLag {
			return s, err
		}
		if err := clock.Sleep(ctx, pollEvery); err != nil {
			return nil, err
		}
	}
}

func (a *archive) sourceAt(ctx context.Context, c *cut) (*source, error) {
	states, err := a.statesAt(ctx, c)
	if err != nil {
		return nil, err
	}
	s := &source{store: a.store, archive: a, cut: c, states: states, checked: make([]blockSums, a.Shards), replays: make([]replay, a.Shards)}
	return s, s.chooseBases()
}

// statesAt returns the state of each group, and fills in the ends that a cut lacks.
func (a *archive) statesAt(ctx context.Context, c *cut) ([]header, error) {
	states := make([]header, len(a.Groups))
	reads, ctx := errgroup.WithContext(ctx)
	for group := range placement.GroupID(len(states)) {
		reads.Go(func() (err error) {
			if c.Ends[group] == 0 {
				// What is left may cover a given moment. It must not pass for the archive's end.
				if states[group], err = a.newestState(ctx, group); depot.IsLost(err) && c.At != newest {
					if earlier, failure := a.lastReadableState(ctx, group, math.MaxInt64); failure == nil && earlier.reaches(c.At) {
						states[group], err = earlier, nil
					}
				}
				c.Ends[group] = states[group].Number
			} else {
				states[group], err = a.stateAt(ctx, group, c.Ends[group])
			}
			return err
		})
	}
	return states, reads.Wait()
}

// reaches reports that the log of some shard has come to a moment.
func (h *header) reaches(at shard.WallTime) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(h.Tails)), func(t tail) bool { return t.Through >= at })
}

// chooseBases makes the manifest of a backup that holds the bases.
func (s *source) chooseBases() error {
	identity, _ := json.Marshal(s.cut) // Its time was parsed.
	s.manifest = &Manifest{Cluster: s.archive.Cluster, Shards: make([]*Part, s.archive.Shards), Checksum: fmt.Sprintf("%x", sha256.Sum256(identity))}
	s.covers.until = newest
	var layout shard.LayoutVersion
	var baseless, uncovered []shard.ID
	for _, state := range s.states {
		if state.Layout > layout {
			layout, s.manifest.Homes = state.Layout, state.Homes
		}
		for _, id := range s.archive.Groups[state.Group] {
			bases, through := state.Catalog[id], state.Tails[id].Through
			if len(bases) == 0 {
				baseless = append(baseless, id)
				continue
			}
			s.covers.narrow(bases, through)
			s.manifest.reached = max(s.manifest.reached, state.Tails[id].Last.Position.Generation())
			b, covered := baseFor(bases, through, s.cut.At)
			if s.replays[id], s.manifest.Shards[id] = (replay{base: b, group: state.Group, at: s.cut.At}), &b.Part; !covered {
				uncovered = append(uncovered, id)
			}
		}
	}
	if s.uncovered = uncovered; baseless != nil {
		slices.Sort(baseless)
		return fmt.Errorf(`the archive in %s has no base yet for %s; let "cascade backup --follow" run until it prints "ready"`, s.store, survey.Named("shard", baseless))
	}
	return nil
}

// requireCovered fails unless the archive holds the moment for each of some parts.
func (s *source) requireCovered(parts []shard.ID) error {
	lacking := slices.DeleteFunc(slices.Clone(parts), func(part shard.ID) bool { return !slices.Contains(s.uncovered, part) })
	if len(lacking) == 0 {
		return nil
	}
	return fmt.Errorf("the archive does not hold %s %s; %s", survey.Named("shard", lacking), s.cut, s.covers)
}

// baseFor returns the last base from before a moment, and reports whether its log reaches that.
func baseFor(bases []base, through, at shard.WallTime) (_ base, covered bool) {
	for _, b := range slices.Backward(bases) {
		if b.From <= at {
			return b, at == newest || at <= cmp.Or(b.Until, through)
		}
	}
	return bases[0], false
}

// span is the moments from one through another.
type span struct{ from, until shard.WallTime }

// coverage is the moments to which every shard can be restored.
type coverage struct {
	span
	gaps []span // Their ends are covered.
}

func (c *coverage) narrow(bases []base, through shard.WallTime) {
	c.from, c.until = max(c.from, bases[0].From), min(c.until, cmp.Or(bases[len(bases)-1].Until, through))
	for i, b := range bases[1:] {
		if b.Log != bases[i].Log || bases[i].Until != 0 && bases[i].Until+1 < b.From {
			c.gaps = append(c.gaps, span{bases[i].Until, b.From})
		}
	}
}

func (c coverage) String() string {
	if c.until < c.from {
		return "it covers no moment for all shards, and has every write through " + timeText(c.until)
	}
	text := fmt.Sprintf("it covers %s to %s", timeText(c.from), timeText(c.until))
	gaps := slices.SortedFunc(slices.Values(c.gaps), func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for len(gaps) > 0 {
		gap := gaps[0]
		for gaps = gaps[1:]; len(gaps) > 0 && gaps[0].from < gap.until; gaps = gaps[1:] {
			gap.until = max(gap.until, gaps[0].until)
		}
		text += fmt.Sprintf(", but for a gap between %s and %s", timeText(gap.from), timeText(gap.until))
	}
	return text
}
