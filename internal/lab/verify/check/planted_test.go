package check

import (
	"slices"
	"testing"
	"time"

	h "github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// story builds a history by hand. Operations take a millisecond, one after
// another, on key #1 of tag 0 unless they say otherwise.
type story struct {
	h.History
	now h.Time
}

func newStory(recorder string) *story {
	return &story{History: h.History{
		Header: h.Header{Recorder: recorder, Shards: 1, ShardOf: []int{0, 0}, Nodes: []string{"n0"}},
		Ops:    make([]h.Op, 0, 100), // Callers keep pointers into it.
	}}
}

func (s *story) add(kind h.Kind, at h.Position, items ...h.Item) *h.Op {
	s.now += 2 * time.Millisecond
	s.Ops = append(s.Ops, h.Op{
		Kind: kind, Position: at, Items: items, Start: s.now, End: s.now + time.Millisecond, MaxAge: h.DefaultAge,
	})
	return &s.Ops[len(s.Ops)-1]
}

func stored(slot h.Slot, v h.Value) h.Item { return h.Item{Slot: slot, Action: h.Stored, Value: v} }

func (s *story) put(v h.Value, at h.Position) *h.Op { return s.add(h.Put, at, stored(1, v)) }

func (s *story) get(v h.Value, version, at h.Position) *h.Op {
	return s.add(h.Get, at, h.Item{Slot: 1, Value: v, Version: version})
}

func (s *story) increment(sum h.Value, at h.Position) *h.Op {
	return s.add(h.Increment, at, h.Item{Slot: h.CounterSlot, Action: h.Added, Value: sum})
}

func (s *story) swap(old h.Value, version h.Position, v h.Value, at h.Position) *h.Op {
	return s.add(h.CompareAndSet, at, h.Item{Slot: 1, Action: h.Expected, Value: old, Version: version}, stored(1, v))
}

func (s *story) feed(after, to h.Position, changes ...h.Position) {
	op := s.add(h.Feed, to)
	op.After = after
	for _, at := range changes { // In these stories the put at position n has the value n.
		op.Items = append(op.Items, h.Item{Slot: 1, Value: h.Value(at), Version: at})
	}
}

// feedPastErasure adds a put, its tag's erasure, and a feed that has only the latter.
func (s *story) feedPastErasure(flags h.Flags) *h.Op {
	s.put(1, 1)
	s.add(h.DeleteTag, 2, h.Item{Slot: 1, Action: h.Deleted})
	feed := s.add(h.Feed, 2, h.Item{Slot: 1, Value: h.Absent, Version: 2})
	feed.Flags = flags
	return feed
}

func TestATagsFeedMaySkipWhatItsErasureRemoves(t *testing.T) {
	s := newStory("a")
	s.feedPastErasure(h.OwnFeed)
	if failed := broken(judge(t, DefaultLimits(), s)); len(failed) > 0 {
		t.Errorf("%v failed", failed)
	}
}

func (s *story) event(kind h.EventKind, start, end h.Time) {
	s.Events = append(s.Events, h.Event{Kind: kind, Start: start, End: end})
}

func plain(op *h.Op, flags h.Flags) *h.Op {
	op.Via, op.Flags = h.Plain, flags
	return op
}

func inSession(ops ...*h.Op) {
	for _, op := range ops {
		op.Session = 1
	}
}

func judge(t *testing.T, limits Limits, stories ...*story) Verdict {
	t.Helper()
	c := New(limits)
	for _, s := range stories {
		if err := c.Add(&s.History); err != nil {
			t.Fatal(err)
		}
	}
	return c.Verdict()
}

// broken lists the rules that failed, but for Enough: most stories have no sweep.
func broken(v Verdict) []Rule {
	var failed []Rule
	for _, f := range v.Findings {
		if !f.Held() && f.Rule != Enough {
			failed = append(failed, f.Rule)
		}
	}
	return failed
}

// piped adds a pipeline of plain puts through node 1, the nth of which writes n to key #n.
func (s *story) piped(results ...h.Result) (ops []*h.Op) {
	start := s.now
	for i, result := range results {
		op := plain(s.add(h.Put, 0, stored(h.Slot(i+1), h.Value(i+1))), h.Piped)
		op.Session, op.Node, op.Result, op.Start, op.End = 1, 1, result, start, start+time.Second
		ops = append(ops, op)
	}
	return ops
}

// sweep finds the value n in key #n at the nth version, or nothing if that is zero.
func (s *story) sweep(at h.Position, versions ...h.Position) {
	s.now += 2 * time.Second
	op := s.add(h.Scan, at)
	op.Flags = h.Final
	for i, version := range versions {
		op.Items = append(op.Items, h.Item{Slot: h.Slot(i + 1), Value: h.Value(min(version, 1)) * h.Value(i+1), Version: version})
	}
	s.event(h.Sweep, 0, 0)
}

// transact adds a transaction that saw the counter, wrote n to key #n and raised the counter.
func (s *story) transact(n, saw, sum h.Value) *h.Op {
	return plain(s.add(h.Batch, 0, h.Item{Action: h.Expected, Value: saw}, stored(h.Slot(n), n), h.Item{Action: h.Added, Value: sum}), 0)
}

// writeBeside has a shard confirm writes for 12 s, while those of one client all end alike. Any that may have committed has.
func (s *story) writeBeside(result h.Result, wait time.Duration) {
	var versions []h.Position
	for n := range 6 {
		slot, at := h.Slot(2*n+1), h.Position(2*n+1)
		s.add(h.Put, at, stored(slot, h.Value(slot)))
		op := s.add(h.Put, 0, stored(slot+1, h.Value(slot+1)))
		op.Session, op.Flags, op.Result, op.End = 1, h.Solo, result, op.Start+wait
		if versions = append(versions, at, at+1); result == h.OK {
			op.Position = at + 1
		} else if result == h.Refused {
			versions[2*n+1] = 0
		}
		s.now += 2 * time.Second
	}
	s.event(h.Load, 0, s.now)
	s.sweep(12, versions...)
}

var planted = []struct {
	name string
	want Rule
	tell func(s *story)
}{
	{"a lost write", Durable, func(s *story) {
		s.put(1, 1)
		s.put(2, 2)
		s.get(1, 1, 3).Flags = h.Final
	}},
	{"a lost piped write", Durable, func(s *story) { s.piped(h.OK); s.sweep(1, 0) }},
	{"a piped write that is seen and gone", NoDirtyReads, func(s *story) {
		s.piped(h.Unknown)
		plain(s.get(1, 0, 0), 0)
		s.sweep(1, 0)
	}},
	{"a pipeline out of order in one shard", PipelineOrder, func(s *story) { s.piped(h.OK, h.OK); s.sweep(2, 2, 1) }},
	{"a pipeline out of order across shards", PipelineOrder, func(s *story) {
		s.Shards, s.ShardOf = 2, []int{0, 1}
		s.piped(h.OK, h.OK)[1].Tag = 1
		s.add(h.Get, 1, h.Item{Slot: 2, Value: 2, Version: 1}).Tag = 1
		s.get(h.Absent, 0, 0).MaxAge = 0
	}},
	{"a pipeline out of order on its own node", PipelineOrder, func(s *story) {
		s.piped(h.OK, h.OK)
		plain(s.add(h.Get, 0, h.Item{Slot: 2, Value: 2}), 0)
		plain(s.get(h.Absent, 0, 0), 0).Node = 1
	}},
	{"a pool that misses its own write", Sessions, func(s *story) {
		s.piped(h.OK)
		s.now += time.Second
		plain(s.get(h.Absent, 0, 0), 0).Node = 1
	}},
	{"a hole in what remains of a pipeline", PipelineOrder, func(s *story) {
		for _, op := range s.piped(h.Unknown, h.Unknown) {
			op.Flags |= h.Unanswered
		}
		s.sweep(1, 0, 1)
	}},
	{"a pipeline that goes on past a lost write", PipelineOrder, func(s *story) { s.piped(h.Unknown, h.OK); s.sweep(1, 0, 1) }},
	{"a pipeline that goes on past a refused write", PipelineOrder, func(s *story) { s.piped(h.Refused, h.OK); s.sweep(1, 0, 1) }},
	{"a piped read that a write overtook", PipelineOrder, func(s *story) {
		read := plain(s.get(1, 0, 0), h.Piped)
		read.Session, read.End = 1, time.Second
		s.piped(h.OK)
	}},
	{"one entry for two nodes", UniquePositions, func(s *story) { s.piped(h.OK, h.OK)[1].Node = 0; s.sweep(1, 1, 1) }},
	{"a WATCH that missed a write", Linearizable, func(s *story) { s.transact(1, 0, 1); s.transact(2, 0, 2); s.sweep(2, 1, 2) }},
	{"half a transaction", AppliedOnce, func(s *story) {
		s.transact(1, 0, h.Absent).Result = h.Unknown
		s.add(h.Get, 1, h.Item{Value: 1})
		s.sweep(1, 0)
	}},
	{"a backup that differs from its position", Dumps, func(s *story) { s.put(1, 1); s.put(2, 2); s.get(1, 0, 2).Kind = h.Dump }},
	{"a backup without an earlier write", Dumps, func(s *story) {
		s.put(1, 1)
		op := s.get(h.Absent, 0, 0)
		op.Kind, op.MaxAge = h.Dump, 0
	}},
	{"an export from two positions", Dumps, func(s *story) {
		s.put(1, 1)
		s.put(2, 2).Tag = 1
		plain(s.add(h.Dump, 0, h.Item{Slot: 1}), 0).Start = 0
		second := plain(s.add(h.Dump, 0, h.Item{Slot: 1, Value: 2}), 0)
		second.Tag, second.Start = 1, 0
	}},
	{"a lost increment", Durable, func(s *story) { s.increment(1, 1); s.increment(1, 2) }},
	{"a lost plain write", Durable, func(s *story) {
		plain(s.put(1, 0), h.Private)
		s.get(h.Absent, 0, 3).Flags = h.Final | h.Private
	}},
	{"a write that was never read back", Durable, func(s *story) { s.put(1, 1); s.event(h.Sweep, 0, 0) }},
	{"a log that ends before a write", Durable, func(s *story) {
		s.put(1, 5)
		s.get(h.Absent, 0, 4).Flags = h.Final
		s.event(h.Sweep, 0, 0)
	}},
	{"one position for two tags", UniquePositions, func(s *story) { s.put(1, 1); s.put(2, 1).Tag = 1 }},
	{"the position of a seen write reused", UniquePositions, func(s *story) {
		s.put(1, 0).Result = h.Unknown
		s.get(1, 1, 1)
		s.put(2, 1).Tag = 1
	}},
	{"a read older than its position", ExactReads, func(s *story) { s.put(1, 1); s.put(2, 2); s.get(1, 1, 2) }},
	{"a read newer than its position", ExactReads, func(s *story) { s.put(1, 1); s.put(2, 2); s.get(2, 2, 1) }},
	{"a deleted key that returns", ExactReads, func(s *story) {
		s.put(1, 1)
		s.add(h.Delete, 2, h.Item{Slot: 1, Action: h.Deleted})
		s.get(1, 1, 3)
	}},
	{"half a batch", ExactReads, func(s *story) {
		s.add(h.Batch, 1, stored(1, 1), stored(2, 2))
		s.add(h.Scan, 1, h.Item{Slot: 1, Value: 1}, h.Item{Slot: 2})
	}},
	{"half a batch in MGET", ExactReads, func(s *story) {
		s.add(h.Batch, 1, stored(1, 1), stored(2, 2))
		plain(s.add(h.MultiGet, 0, h.Item{Slot: 1, Value: 1}, h.Item{Slot: 2}), 0)
	}},
	{"garbled bytes", ExactReads, func(s *story) { s.put(1, 1); s.get(h.Garbled, 1, 1) }},
	{"a value from the future", ExactReads, func(s *story) { s.get(1, 1, 1); s.put(1, 1) }},
	{"a version on an absent key", ExactReads, func(s *story) { s.get(h.Absent, 1, 1) }},
	{"an expiry that is not in the log", ExactReads, func(s *story) {
		s.put(1, 1).Items[0].Action = h.StoredBrief
		s.get(1, 1, 2)
		s.get(h.Absent, 0, 2)
	}},
	{"an early expiry", Expiry, func(s *story) {
		s.put(1, 1).Items[0].Action = h.StoredBrief
		s.get(h.Absent, 0, 2)
	}},
	{"a key that is read after its time", Expiry, func(s *story) {
		s.put(1, 1).Items[0].Action = h.StoredBrief
		s.now += h.BriefLife + time.Second
		s.get(1, 1, 1)
	}},
	{"an erasure missing from the feed", FeedComplete, func(s *story) {
		s.add(h.DeleteTag, 1, h.Item{Slot: 1, Action: h.Deleted})
		s.feed(0, 1)
	}},
	{"a refused write seen", NoDirtyReads, func(s *story) { s.put(1, 0).Result = h.Refused; s.get(1, 1, 1) }},
	{"a conflicting write seen", NoDirtyReads, func(s *story) {
		s.put(1, 1)
		s.swap(h.Absent, 0, 2, 0).Result = h.Conflict
		plain(s.get(2, 0, 0), 0)
	}},
	{"a discarded write seen", NoDirtyReads, func(s *story) {
		s.put(1, 1)
		s.put(2, 0).Result = h.Unknown
		s.get(2, 2, 2)
		s.get(1, 1, 3)
	}},
	{"a discarded write seen without a version", NoDirtyReads, func(s *story) {
		s.put(2, 0).Result = h.Unknown
		s.get(2, 0, 2)
		s.get(h.Absent, 0, 3)
	}},
	{"a put applied twice", AppliedOnce, func(s *story) { s.put(1, 2); s.get(1, 1, 1) }},
	{"an increment applied twice", AppliedOnce, func(s *story) { s.increment(1, 1); s.increment(3, 3) }},
	{"an unknown increment applied twice", AppliedOnce, func(s *story) {
		s.increment(h.Absent, 0).Result = h.Unknown
		s.increment(3, 3)
	}},
	{"a repeat with another outcome", AppliedOnce, func(s *story) { s.put(1, 1).Result = h.Reapplied }},
	{"a session that goes back", Sessions, func(s *story) { s.put(1, 1); inSession(s.get(1, 1, 1), s.get(h.Absent, 0, 0)) }},
	{"a session that misses its write", Sessions, func(s *story) { inSession(s.put(1, 1), s.get(h.Absent, 0, 0)) }},
	{"AFTER ignored", Sessions, func(s *story) { s.get(h.Absent, 0, 1).After = 2 }},
	{"plain reads that go back", Sessions, func(s *story) {
		s.put(1, 1)
		s.put(2, 2)
		inSession(plain(s.get(2, 0, 0), 0), plain(s.get(1, 0, 0), 0))
	}},
	{"a plain client that misses its write", Sessions, func(s *story) {
		plain(s.put(1, 0), h.Private)
		plain(s.get(h.Absent, 0, 0), h.Private)
	}},
	{"a stale read", Fresh, func(s *story) { s.put(1, 1); s.now += h.DefaultAge; s.get(h.Absent, 0, 0) }},
	{"a stale plain read", Fresh, func(s *story) { s.put(1, 1); s.now += h.DefaultAge; plain(s.get(h.Absent, 0, 0), 0) }},
	{"MAXAGE ignored", Fresh, func(s *story) {
		s.put(1, 1)
		s.now += time.Second
		s.get(h.Absent, 0, 0).MaxAge = time.Second
	}},
	{"an age-0 read that misses a write", Linearizable, func(s *story) { s.put(1, 1); s.get(h.Absent, 0, 0).MaxAge = 0 }},
	{"writes out of real-time order", Linearizable, func(s *story) { s.put(1, 2); s.put(2, 1) }},
	{"two swaps from one version", Linearizable, func(s *story) { s.put(1, 1); s.swap(1, 1, 2, 2); s.swap(1, 1, 3, 3) }},
	{"a false conflict", Linearizable, func(s *story) { s.put(1, 1); s.swap(1, 1, 2, 0).Result = h.Conflict }},
	{"a gap in the feed", FeedComplete, func(s *story) { s.put(1, 1); s.put(2, 2); s.feed(0, 2, 2) }},
	{"a gap in a shard's feed before an erasure", FeedComplete, func(s *story) { s.feedPastErasure(0) }},
	{"a gap in a tag's feed after an erasure", FeedComplete, func(s *story) {
		feed := s.feedPastErasure(h.OwnFeed)
		feed.Position = s.put(3, 3).Position
	}},
	{"a gap in a tag's feed that ends before the erasure", FeedComplete, func(s *story) {
		feed := s.feedPastErasure(h.OwnFeed)
		feed.Position, feed.Items = 1, nil
	}},
	{"a gap in a tag's feed before the deletion of a key", FeedComplete, func(s *story) {
		s.feedPastErasure(h.OwnFeed)
		s.Ops[len(s.Ops)-2].Kind = h.Delete
	}},
	{"a gap in a tag's feed before a part of an erasure", FeedComplete, func(s *story) {
		s.feedPastErasure(h.OwnFeed)
		erasure := &s.Ops[len(s.Ops)-2]
		erasure.Items = append(erasure.Items, h.Item{Slot: 2, Action: h.Deleted})
	}},
	{"a repeat in the feed", FeedComplete, func(s *story) { s.put(1, 1); s.put(2, 2); s.feed(1, 2, 1, 2) }},
	{"a long write gap", WriteGaps, func(s *story) {
		s.put(1, 1)
		s.now += 11 * time.Second
		s.event(h.Load, 0, s.put(2, 2).End+1)
	}},
	{"one client that cannot write", WriteGaps, func(s *story) { s.writeBeside(h.Refused, 200*time.Millisecond) }},
	{"a client whose writes commit and get no answer", WriteGaps, func(s *story) { s.writeBeside(h.Unknown, time.Second) }},
	{"writes that never resume", WriteGaps, func(s *story) {
		s.event(h.Unclaimed, time.Second, 20*time.Second)
		s.event(h.Load, 0, 31*time.Second)
	}},
	{"copies that differ", CopiesAgree, func(s *story) { s.add(h.Copy, 1, h.Item{Value: 7}); s.add(h.Copy, 1, h.Item{Value: 8}) }},
	{"a silent copy", CopiesAgree, func(s *story) { s.add(h.Copy, 0).Result = h.Refused }},
	{"a malformed reply", WellFormed, func(s *story) { s.get(0, 0, 0).Result = h.Malformed }},
	{"a value that was popped and never pushed", Queues, func(s *story) { s.Queues = []h.Queue{{Swept: true, Calls: []h.QueueCall{{Value: 1}}}} }},
	{"a failed assertion", Assertions, func(s *story) { s.Events = []h.Event{{Kind: h.Assertion, Failure: "no"}} }},
	{"a failed assertion beside a late one", Assertions, func(s *story) {
		s.Events = []h.Event{{Kind: h.Assertion, Failure: "late", Timed: true}, {Kind: h.Assertion, Failure: "no"}}
	}},
}

func TestPlantedViolationsAreFound(t *testing.T) {
	covered := map[Rule]bool{Enough: true} // By TestThinRunsFail.
	for _, c := range planted {
		covered[c.want] = true
		t.Run(c.name, func(t *testing.T) {
			s := newStory("a")
			c.tell(s)
			v := judge(t, DefaultLimits(), s)
			for _, f := range v.Findings {
				if f.Rule != Enough && (f.Violations > 0 && f.Late == f.Violations) != (f.Rule == WriteGaps && !f.Held()) {
					t.Errorf("%d of %d violations of %v count as late", f.Late, f.Violations, f.Rule)
				}
			}
			if f := v.Findings[c.want]; f.Violations == 0 || len(f.Examples) == 0 || v.Held() {
				t.Errorf("the failed rules are %v, want %v among them", broken(v), c.want)
			}
		})
	}
	if len(covered) != int(rules) {
		t.Errorf("only these rules have a planted violation: %v", covered)
	}
}

func TestLawfulOdditiesPass(t *testing.T) {
	for name, tell := range map[string]func(s *story){
		"a read that is stale within its age": func(s *story) { s.put(1, 1); s.now += 4 * time.Second; s.get(h.Absent, 0, 0) },
		"an unknown write that lands late": func(s *story) {
			s.put(1, 0).Result = h.Unknown
			s.put(2, 1)
			s.get(2, 1, 1).MaxAge = 0
			s.get(1, 0, 2).MaxAge = 0
		},
		"an unknown increment that applied": func(s *story) {
			s.increment(1, 1)
			s.increment(h.Absent, 0).Result = h.Unknown
			s.increment(3, 3)
		},
		"a conflict with a write that nobody saw": func(s *story) {
			s.put(1, 1)
			s.put(2, 0).Result = h.Unknown
			s.swap(1, 1, 3, 0).Result = h.Conflict
		},
		"a pipeline that shares an entry": func(s *story) { s.piped(h.OK, h.OK); s.sweep(1, 1, 1) },
		"an expiry": func(s *story) {
			s.put(1, 1).Items[0].Action = h.StoredBrief
			s.now += h.BriefLife
			s.get(h.Absent, 0, 2).MaxAge = 0
		},
		"a client that waits for less than a write takes": func(s *story) { s.writeBeside(h.Unknown, 200*time.Millisecond) },
		"a client that gets its answers":                  func(s *story) { s.writeBeside(h.OK, time.Second) },
		"a gap where none is promised": func(s *story) {
			s.event(h.Unclaimed, time.Second, 20*time.Second)
			s.event(h.Load, 0, 29*time.Second)
		},
	} {
		s := newStory("a")
		tell(s)
		if v := judge(t, DefaultLimits(), s); len(broken(v)) > 0 {
			t.Errorf("%s: %+v", name, v.Findings[broken(v)[0]])
		}
	}
}

func TestRecordersShareOnlyPositions(t *testing.T) {
	a, b := newStory("a"), newStory("b")
	a.put(1, 2)
	b.now = time.Hour // Its clock says nothing about a's.
	b.put(1, 1)
	if failed := broken(judge(t, DefaultLimits(), a, b)); len(failed) > 0 {
		t.Errorf("%v failed", failed)
	}
	b.put(2, 2)
	if failed := broken(judge(t, DefaultLimits(), a, b)); !slices.Equal(failed, []Rule{UniquePositions}) {
		t.Errorf("%v failed, want only %v", failed, UniquePositions)
	}
}

func TestThinRunsFail(t *testing.T) {
	refuse := func(s *story, kind h.Kind, times int) {
		for range times {
			s.add(kind, 0).Result = h.Refused
		}
	}
	limits := Limits{MinOps: 2, MinSuccess: 0.1, Search: time.Minute}
	for name, spoil := range map[string]func(s *story){
		"":                                     func(*story) {},
		"no sweep":                             func(s *story) { s.Events = nil },
		"a torn file":                          func(s *story) { s.Torn = true },
		"too few writes":                       func(s *story) { s.Ops = s.Ops[1:] },
		"most reads refused":                   func(s *story) { refuse(s, h.Get, 30) },
		"most reads refused after a dark time": func(s *story) { s.event(h.Dark, 0, s.Ops[len(s.Ops)-1].End); refuse(s, h.Get, 30) },
		"a kind that never works":              func(s *story) { refuse(s, h.Scan, minTries) },
	} {
		s := newStory("a")
		s.put(1, 1)
		s.put(2, 2)
		s.get(2, 2, 2)
		s.get(2, 2, 2)
		s.get(2, 2, 2).Flags = h.Final
		s.event(h.Sweep, 0, 0)
		spoil(s)
		if v := judge(t, limits, s); v.Held() != (name == "") || len(broken(v)) > 0 {
			t.Errorf("%q: %+v", name, v.Findings)
		}
	}
}

func TestSearchTimeoutIsNoPass(t *testing.T) {
	s := newStory("a")
	s.put(1, 1)
	if f := judge(t, Limits{}, s).Findings[Linearizable]; f.Held() || f.Status() != "TIMEOUT" {
		t.Errorf("got %+v", f)
	}
}

// The other rules would catch this too, so it looks for the search's own words.
func TestSearchFindsAShortProof(t *testing.T) {
	s := newStory("a")
	for i := range 50 {
		s.put(h.Value(i+1), h.Position(i+1))
	}
	s.get(49, 49, 50).MaxAge = 0
	examples := judge(t, DefaultLimits(), s).Findings[Linearizable].Examples
	if len(examples) != 1 || len(examples[0].Proof) != 2 {
		t.Errorf("got %+v, want one violation with the last put and the read", examples)
	}
}

func TestOnlyViolationsOfTimeMakeAVerdictLate(t *testing.T) {
	late := Finding{Violations: 2, Late: 2}
	if !(Verdict{Findings: []Finding{{}, late}}).OnlyLate() {
		t.Error("a verdict with late violations alone is not late")
	}
	for _, findings := range [][]Finding{{{}}, {late, {Violations: 1}}, {{Violations: 2, Late: 1}}, {late, {Undecided: 1}}} {
		if (Verdict{Findings: findings}).OnlyLate() {
			t.Errorf("%+v counts as only late", findings)
		}
	}
}
