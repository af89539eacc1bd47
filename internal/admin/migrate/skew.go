package migrate

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// skew is how far the cluster's clock is ahead of a source's. A source gives each deadline by
// its own clock, so the import moves them all by that much, and each key keeps the life that it had left.
type skew time.Duration

// move returns a source's deadline by the cluster's clock. Zero is none.
func (s skew) move(at shard.WallTime) shard.WallTime {
	by := shard.WallTime(time.Duration(s).Milliseconds())
	if at == 0 {
		return 0
	}
	return max(1, min(at, math.MaxInt64-max(by, 0))+by)
}

func (s skew) String() string {
	if s < 0 {
		return time.Duration(-s).String() + " ahead of the cluster's"
	}
	return time.Duration(s).String() + " behind the cluster's"
}

// skewBounds is one measurement, which the trips to the two clocks leave inexact.
type skewBounds struct{ least, most skew }

// allow reports that a skew lies within the bounds, or no further outside than a margin.
func (b skewBounds) allow(s skew, margin time.Duration) bool {
	return b.least-skew(margin) <= s && s <= b.most+skew(margin)
}

// measureSkew reads the source's clock between two readings of the cluster's. It keeps the closest of a few tries.
func (f *follower) measureSkew(ctx context.Context) (best skewBounds, _ error) {
	const tries = 3
	between := func(source, cluster shard.WallTime) skew {
		return skew(time.Duration(cluster-source) * time.Millisecond)
	}
	before, err := f.clusterTime(ctx)
	for try := 0; try < tries && err == nil; try++ {
		reply, refused := f.source.do(ctx, "TIME")
		if refused != nil {
			return best, fmt.Errorf("cannot read its clock with TIME: %w", refused)
		}
		var after shard.WallTime
		after, err = f.clusterTime(ctx)
		now := skewBounds{between(timeIn(reply), before), between(timeIn(reply), after)}
		if try == 0 || now.most-now.least < best.most-best.least {
			best = now
		}
		before = after
	}
	return best, err
}

func (f *follower) clusterTime(ctx context.Context) (now shard.WallTime, err error) {
	if err := outlast(ctx, func() error {
		now, err = f.AskTime(ctx)
		return err
	}); err != nil {
		return 0, fmt.Errorf("cannot read Cascade's clock: %w", err)
	}
	return now, nil
}

// learnSkew leaves the deadlines as they are if the clocks agree. Otherwise it errs towards longer lives.
func (f *follower) learnSkew(ctx context.Context) error {
	bounds, err := f.measureSkew(ctx)
	if err == nil && !bounds.allow(0, ignoredSkew) {
		f.skew = bounds.most
		fmt.Fprintf(f.Progress, "the clock of %s is %v, so its deadlines are moved by that much\n", f.source.Addr, f.skew)
	}
	return err
}

// checkSkew fails if a clock has been set since learnSkew, since the later deadlines were then moved wrongly.
func (f *follower) checkSkew(ctx context.Context) error {
	bounds, err := f.measureSkew(ctx)
	if err == nil && !bounds.allow(f.skew, expirySlack) {
		return fmt.Errorf("do not cut over: its clock was %v and is now %v, so keys may expire at the wrong time; import again into an empty cluster", f.skew, bounds.most)
	}
	return err
}
