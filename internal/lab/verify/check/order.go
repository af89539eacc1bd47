package check

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// frontier lists the replies that raised a shard's highest known position, in
// time order. A position that any client was told is committed by then.
type frontier []*history.Op

func newFrontier(facts []*fact) frontier {
	var replies frontier
	for _, f := range facts {
		if f.Result == history.OK && f.Position != 0 {
			replies = append(replies, f.Op)
		}
	}
	slices.SortFunc(replies, func(a, b *history.Op) int { return cmp.Compare(a.End, b.End) })
	var rising frontier
	for _, op := range replies {
		if len(rising) == 0 || op.Position > rising[len(rising)-1].Position {
			rising = append(rising, op)
		}
	}
	return rising
}

// before returns the highest position known before t, and who learned it.
func (f frontier) before(t history.Time) (history.Position, *history.Op) {
	i := sort.Search(len(f), func(i int) bool { return f[i].End >= t })
	if i == 0 {
		return 0, nil
	}
	return f[i-1].Position, f[i-1]
}

// checkRealTime requires that a write lands after all that was committed when
// it was sent, and that a read covers all that was committed its age earlier.
// The age counts from the read's arrival, which is after its Start, so this
// needs no allowance.
func (r *run) checkRealTime(facts []*fact, known frontier) {
	var checked [rules]int
	for _, f := range facts {
		switch {
		case f.mayApply() && f.placed():
			checked[Linearizable]++
			if floor, by := known.before(f.Start); f.least <= floor {
				r.fail(Linearizable, proof{by, f.Op, f.witness},
					"a write took position %d, though %d was committed before it was sent", f.least, floor)
			}
		case f.answered() && f.Kind != history.Feed:
			rule := Fresh
			if f.Kind == history.Dump {
				rule = Dumps
			} else if f.MaxAge == 0 {
				rule = Linearizable
			}
			checked[rule]++
			if f.least > f.most && rule != Dumps {
				r.fail(ExactReads, proof{f.Op}, "a multi-get showed values that its keys never held together")
			}
			if floor, by := known.before(f.Start - f.MaxAge); f.most < floor {
				r.fail(rule, proof{by, f.Op}, "a read missed position %d, committed at least %v before it was sent",
					floor, f.Start-by.End)
			}
		}
	}
	r.count(Dumps, checked[Dumps])
	r.count(Fresh, checked[Fresh])
	r.count(Linearizable, checked[Linearizable])
}

// checkSessions requires that a read in one shard is at or after the position
// that it asked for, and all that its session has seen or written there.
func (r *run) checkSessions(facts []*fact) {
	highest := map[history.Session]*fact{}
	checked := 0
	for _, f := range facts {
		if f.Result != history.OK || f.Session == 0 && f.After == 0 {
			continue
		}
		earlier := highest[f.Session]
		if f.answered() {
			checked++
			if f.most < f.After {
				r.fail(Sessions, proof{f.Op}, "a read was answered below the position that it asked for")
			}
			if earlier != nil && f.most < earlier.least {
				r.fail(Sessions, proof{earlier.Op, f.Op}, "session %d went back from position %d to %d or below",
					f.Session, earlier.least, f.most)
			}
		}
		if f.Session != 0 && (earlier == nil || f.least > earlier.least) {
			highest[f.Session] = f
		}
	}
	r.count(Sessions, checked)
}

// checkDumps requires one position that fits all tags of a shard in an export, which
// names none.
func (r *run) checkDumps(facts []*fact) {
	type span struct{ newest, oldest *fact }
	spans := map[history.Time]span{} // By when the command began.
	for _, f := range facts {
		if f.Kind != history.Dump || !f.answered() {
			continue
		}
		s := spans[f.Start]
		if s.newest == nil || f.least > s.newest.least {
			s.newest = f
		}
		if s.oldest == nil || f.most < s.oldest.most {
			s.oldest = f
		}
		spans[f.Start] = s
	}
	for _, s := range spans {
		if s.newest.least > s.oldest.most {
			r.fail(Dumps, proof{s.oldest.Op, s.newest.Op}, "one shard's rows are from position %d or before, and from %d or after",
				s.oldest.most, s.newest.least)
		}
	}
}

// claim is a write's hold on a position, small enough to keep for every write
// of every recorder.
type claim struct {
	position history.Position
	header   *history.Header
	start    history.Time
	tag      history.Tag
}

// checkPositions requires that no two writes of this recorder share a position.
func (r *run) checkPositions(shard int, facts []*fact) {
	var writes []*fact
	for _, f := range facts {
		if f.mayApply() && f.placed() {
			writes = append(writes, f)
		}
	}
	slices.SortFunc(writes, func(a, b *fact) int { return cmp.Compare(a.least, b.least) })
	r.count(UniquePositions, len(writes))
	header := r.Header // A copy, so that the history can be freed.
	for i, w := range writes {
		if i > 0 && writes[i-1].least == w.least {
			if !mayShareEntry(writes[i-1], w) {
				r.fail(UniquePositions, proof{writes[i-1].Op, writes[i-1].witness, w.Op, w.witness},
					"two writes have position %d of shard %d", w.least, shard)
			}
			continue
		}
		r.claims[shard] = append(r.claims[shard], claim{w.least, &header, w.Start, w.Tag})
	}
}

// checkClaims requires the same of writes from different recorders.
func (c *Checker) checkClaims() {
	for shard, claims := range c.claims {
		slices.SortFunc(claims, func(a, b claim) int { return cmp.Compare(a.position, b.position) })
		for i := 1; i < len(claims); i++ {
			if a, b := claims[i-1], claims[i]; a.position == b.position {
				c.violate(UniquePositions, func() Violation { return sharedPosition(shard, a, b) })
			}
		}
	}
}

func sharedPosition(shard int, claims ...claim) Violation {
	v := Violation{Text: fmt.Sprintf("two recorders wrote position %d of shard %d", claims[0].position, shard)}
	for _, c := range claims {
		v.Proof = append(v.Proof, fmt.Sprintf("%.6fs write to %s", c.start.Seconds(), c.header.Prefix(c.tag)))
	}
	return v
}

// checkConflicts requires that a condition failed only if the key could have
// held something else at some moment of the call.
func (r *run) checkConflicts(k *key) {
	for _, c := range k.conflicts {
		floor, _ := r.frontiers[r.ShardOf[c.Tag]].before(c.Start)
		next := sort.Search(len(k.writes), func(i int) bool { return k.writes[i].least > floor })
		differs := func(w touch) bool {
			unknownSum := w.item.Action == history.Added && w.item.Value == history.Absent
			return w.Start <= c.End && (w.item.Value != c.item.Value || w.item.Action == history.StoredBrief || unknownSum)
		}
		var last *history.Op
		excused := c.item.Value != history.Absent
		if next > 0 {
			last, excused = k.writes[next-1].Op, differs(k.writes[next-1])
		}
		excused = excused || k.mayBeRenamedUnder(c)
		if !excused && !slices.ContainsFunc(k.writes[next:], differs) && !slices.ContainsFunc(k.floating, differs) {
			r.fail(Linearizable, proof{last, c.Op}, "a condition on key #%d failed, though it held throughout", k.slot)
		}
	}
	if len(k.conflicts) > 0 {
		r.count(Linearizable, len(k.conflicts))
	}
}
