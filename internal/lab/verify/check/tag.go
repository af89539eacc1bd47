package check

import (
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// tag is all operations on the keys of one tag.
type tag struct {
	facts []*fact
}

// touch is one operation's part in one key.
type touch struct {
	*fact
	item *history.Item
}

// at returns the position that the item speaks of. A condition speaks of the
// state just before its write.
func (t touch) at() history.Position {
	switch {
	case t.item.Action == history.Expected:
		return t.least - 1
	case t.Kind == history.Feed:
		return t.item.Version
	}
	return t.least
}

// traceValues finds the write behind every value that was read. A version
// reveals the position of a write whose reply was lost.
func (r *run) traceValues(t *tag) {
	puts := map[history.Value]touch{}
	for _, f := range t.facts {
		for i := range f.Items {
			if item := &f.Items[i]; item.Action == history.Stored || item.Action == history.StoredBrief {
				puts[item.Value] = touch{f, item}
			}
		}
	}
	traced := 0
	for _, read := range t.facts {
		if !read.answered() || read.Kind == history.Copy {
			continue
		}
		for _, item := range read.Items {
			if item.Value != history.Absent && item.Slot != history.CounterSlot {
				r.traceValue(read, item, puts[item.Value])
				traced++
			}
		}
	}
	r.count(NoDirtyReads, traced)
}

// vanished reports whether f is a plain write to a write-once key that the sweep
// found absent. Such a write has explained nothing up to then.
func (r *run) vanished(f *fact) bool {
	return f.mayApply() && f.Via == history.Plain && !f.Is(history.Private) && !f.placed() && !f.renamed && r.swept
}

func (r *run) checkVanished(f *fact) {
	switch {
	case f.Result == history.OK:
		r.fail(Durable, proof{f.Op}, "the sweep did not find an acknowledged write")
	case f.sighting != nil:
		r.fail(NoDirtyReads, proof{f.Op, f.sighting}, "a write was seen, and the sweep did not find it")
	}
}

func (r *run) traceValue(read *fact, saw history.Item, put touch) {
	if put.fact != nil && (put.sighting == nil || read.End < put.sighting.End) {
		put.sighting = read.Op
	}
	switch {
	case put.fact == nil || put.item.Slot != saw.Slot:
		r.fail(ExactReads, proof{read.Op}, "key #%d showed a value that nobody wrote to it", saw.Slot)
	case !put.mayApply():
		r.fail(NoDirtyReads, proof{put.Op, read.Op}, "key #%d showed a write that was refused", saw.Slot)
	case put.Start > read.End:
		r.fail(ExactReads, proof{read.Op, put.Op}, "key #%d showed a value before it was sent", saw.Slot)
	case saw.Version == 0:
	case renames(saw.Version, put.least):
		put.renamed = true
		put.most = min(put.most, saw.Version-1)
	case !put.placed():
		put.least, put.most, put.witness = saw.Version, saw.Version, read.Op
	case put.least != saw.Version:
		r.fail(AppliedOnce, proof{put.Op, put.witness, read.Op},
			"one write to key #%d is at positions %d and %d", saw.Slot, put.least, saw.Version)
	}
}

// checkTag applies the rules that concern single keys and tags.
func (r *run) checkTag(t *tag) {
	keys := map[history.Slot]*key{}
	for _, f := range t.facts {
		if f.Kind == history.Copy || f.Result == history.Refused || !f.Kind.Writes() && !f.answered() {
			continue
		}
		if r.vanished(f) {
			r.checkVanished(f)
			continue
		}
		for i := range f.Items {
			slot := f.Items[i].Slot
			if keys[slot] == nil {
				keys[slot] = &key{slot: slot}
			}
			keys[slot].add(touch{f, &f.Items[i]})
		}
	}
	for _, k := range keys {
		k.sort()
		r.replay(k)
		r.replayPrivate(k)
		r.checkExpiry(k)
		r.checkReadBack(k)
		r.checkConflicts(k)
		r.search(k)
		k.boundPlainReads()
	}
	r.checkFeed(t)
	r.checkCopies(t)
}

// key is everything that touched one key.
type key struct {
	slot      history.Slot
	placed    []touch // Reads, conditions and writes at known positions, in log order.
	writes    []touch // The writes among them.
	floating  []touch // Writes that may have applied, at no known position.
	conflicts []touch // Conditions that failed.
	plain     []touch // Reads that name no position.
	private   []touch // All of a private key's operations, in order.
}

func (k *key) add(t touch) {
	switch {
	case t.Is(history.Private):
		k.private = append(k.private, t)
	case t.Result == history.Conflict:
		if t.item.Action == history.Expected {
			k.conflicts = append(k.conflicts, t)
		}
	case t.placed():
		k.placed = append(k.placed, t)
	case t.item.Changes():
		k.floating = append(k.floating, t)
	case t.item.Action == history.Saw:
		k.plain = append(k.plain, t)
	}
}

func (k *key) sort() {
	// At one position the write comes first, then reads, then the condition of
	// the next write.
	rank := func(t touch) int {
		switch t.item.Action {
		case history.Saw:
			return 1
		case history.Expected:
			return 2
		}
		return 0
	}
	slices.SortFunc(k.placed, func(a, b touch) int {
		if a.at() != b.at() {
			return cmp.Compare(a.at(), b.at())
		}
		return cmp.Or(rank(a)-rank(b), cmp.Compare(a.Start, b.Start))
	})
	for _, t := range k.placed {
		if t.item.Changes() {
			k.writes = append(k.writes, t)
		}
	}
}

// checkReadBack requires that the sweep read every key with an acknowledged
// write, at or after that write. Whether it found the right value is for replay.
func (r *run) checkReadBack(k *key) {
	var last *history.Op
	acknowledged, readBack := 0, false
	for _, t := range slices.Concat(k.placed, k.private) {
		switch {
		case t.item.Changes() && t.Result == history.OK:
			last, readBack = t.Op, false
			acknowledged++
		case t.Is(history.Final):
			readBack = true
		}
	}
	if last == nil || !r.swept {
		return
	}
	r.count(Durable, acknowledged)
	if !readBack {
		r.fail(Durable, proof{last}, "key #%d could not be read back at or after its last write", k.slot)
	}
}

// checkCopies compares the digests that the sweep took of a tag while it did
// not change.
func (r *run) checkCopies(t *tag) {
	var first *history.Op
	for _, f := range t.facts {
		if f.Kind != history.Copy {
			continue
		}
		r.count(CopiesAgree, 1)
		switch {
		case f.Result != history.OK || len(f.Items) != 1:
			r.fail(CopiesAgree, proof{f.Op}, "a copy did not answer after the faults ended")
		case first == nil:
			first = f.Op
		case first.Items[0].Value != f.Items[0].Value:
			r.fail(CopiesAgree, proof{first, f.Op}, "two copies hold different data")
		}
	}
}
