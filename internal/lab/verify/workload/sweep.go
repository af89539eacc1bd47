package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

const (
	sweepTags = 8 // At a time.
	// sweepCopies bounds the copies being read at a time, over all tags. Their pages
	// share the recorder's link, so more would spend their timeouts waiting for each other.
	sweepCopies  = 64
	sweepRows    = 1000
	sweepTimeout = 5 * time.Second // For one page.
	sweepPause   = 100 * time.Millisecond
	// sweepGrace leaves room for retries in a sweep that outlasts the recovery.
	sweepGrace = 2 * time.Second
)

// Sweep reads every key back and compares every copy. It retries what fails
// until recovery has passed, and so waits for a cluster that is still healing.
func (r *Recorder) Sweep(ctx context.Context, recovery time.Duration) {
	start := r.Now()
	s := sweep{goDriver: &goDriver{r, r.Client().Session}, giveUp: start + recovery, reading: make(chan struct{}, sweepCopies)}
	var group errgroup.Group
	group.SetLimit(sweepTags)
	launch := func(tag history.Tag, slots history.Slot, flags history.Flags) {
		group.Go(func() error {
			s.readBack(ctx, tag, slots, flags)
			s.compareCopies(ctx, tag)
			return ctx.Err()
		})
	}
	for tag := range history.Tag(sharedTags) {
		launch(tag, tagSlots, history.Final)
	}
	for client := range r.options.Clients {
		launch(history.Tag(sharedTags+client), tagSlots, history.Final|history.Private)
	}
	for _, shard := range r.Covered() {
		l := r.ledgers[shard]
		launch(l.tag, history.Slot(l.last.Load()+1), history.Final)
	}
	for _, q := range r.queues {
		group.Go(func() error {
			s.readQueue(ctx, q)
			return ctx.Err()
		})
	}
	if group.Wait() == nil {
		r.Mark(history.Sweep, start, "")
	}
}

type sweep struct {
	*goDriver
	giveUp  history.Time
	reading chan struct{} // Holds a token for each copy being read.
}

// persist calls try until it succeeds or the time for recovery is over.
func (s sweep) persist(ctx context.Context, try func() bool) bool {
	for giveUp := max(s.giveUp, s.Now()+sweepGrace); !try(); {
		if s.Now() > giveUp || !Sleep(ctx, sweepPause) {
			return false
		}
	}
	return true
}

// readBack records the whole tag as age-0 reads.
func (s sweep) readBack(ctx context.Context, tag history.Tag, slots history.Slot, flags history.Flags) {
	for p := (page{slots: slots, limit: sweepRows}); p.first < slots; {
		var op history.Op
		read := s.persist(ctx, func() bool {
			op = history.Op{Kind: history.Scan, Tag: tag, Flags: flags}
			return s.attempt(ctx, &op, sweepTimeout, func(ctx context.Context) error { return s.scan(ctx, &op, p) })
		})
		if !read {
			return
		}
		p.first += history.Slot(len(op.Items))
	}
}

// compareCopies records a digest of each copy of the tag, between two age-0
// digests that agree. Other recorders may move the shard's position meanwhile,
// but the tag is the same at every position between those two.
func (s sweep) compareCopies(ctx context.Context, tag history.Tag) {
	var copies []history.Op
	s.persist(ctx, func() bool {
		before := s.digest(ctx, history.Op{Tag: tag})
		if copies = []history.Op{before}; before.Result != history.OK {
			return false
		}
		holders, err := s.holders(ctx, s.ShardOf[tag])
		if err == nil {
			copies = append(copies, s.digestAll(ctx, holders, before)...)
			if after := s.digest(ctx, history.Op{Tag: tag}); !slices.Equal(before.Items, after.Items) {
				err = errors.New("the tag did not hold still: a late write or an expiry changed it")
			}
		}
		if err != nil {
			s.finish(&before, err)
			copies = []history.Op{before}
		}
		return err == nil
	})
	for i := range copies {
		s.Record(&copies[i])
	}
}

func (s sweep) digestAll(ctx context.Context, holders []cascade.NodeID, reference history.Op) []history.Op {
	holders = slices.DeleteFunc(holders, func(id cascade.NodeID) bool { return slices.Contains(s.options.Gone, string(id)) })
	copies := make([]history.Op, len(holders))
	var group sync.WaitGroup
	for i, id := range holders {
		group.Go(func() {
			s.reading <- struct{}{}
			defer func() { <-s.reading }()
			s.persist(ctx, func() bool {
				copies[i] = s.digest(ctx, history.Op{
					Tag: reference.Tag, Flags: history.Local, Node: s.nodeNamed(id),
					After: reference.Position, MaxAge: history.DefaultAge,
				}, cascade.Local(id)) // A node that joined after the recorder began has no number in its history.
				return copies[i].Result != history.Refused
			})
		})
	}
	group.Wait()
	return copies
}

// digest hashes a tag's keys, values, versions and expiry times, read as op says.
func (s sweep) digest(ctx context.Context, op history.Op, more ...cascade.ReadOption) history.Op {
	op.Kind, op.Flags, op.Start = history.Copy, op.Flags|history.Final, s.Now()
	hash := xxh3.New()
	for from := ""; ; {
		pageCtx, cancel := context.WithTimeout(ctx, sweepTimeout)
		rows, err := s.page(pageCtx, &op, cascade.Range{From: from, Limit: sweepRows}, more...)
		cancel()
		if err == nil && len(rows) > 0 && rows[len(rows)-1].Key <= from {
			err = malformed("a scan from %q did not advance", from)
		}
		if err != nil || len(rows) == 0 {
			if s.finish(&op, err); err == nil {
				op.Items = []history.Item{{Value: history.Value(hash.Sum64() >> 1)}}
			}
			return op
		}
		for _, row := range rows {
			fmt.Fprintf(hash, "%s %d %d %d %s", row.Key, row.Version, row.ExpiresAt.UnixMilli(), len(row.Value), row.Value)
			from = row.Key
		}
	}
}
