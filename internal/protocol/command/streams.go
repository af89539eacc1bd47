package command

import (
	"bytes"
	"cmp"
	"math"

	"github.com/cascade-kv/cascade/internal/wire"
)

// This file has the commands on a stream's entries. Those of consumer groups are in groups.go, XREAD is in streamreads.go, and XINFO in streaminfo.go.

// addition is the words of XADD before its fields, or those of XTRIM.
type addition struct {
	trimming
	onlyIfExists         bool
	id                   StreamID
	ownTime, ownSequence bool // The id has them.
}

// parse returns the words that follow the id.
func (a *addition) parse(words [][]byte, adds bool) (rest [][]byte, bad *wire.Refusal) {
	limited := false
	for found := false; len(words) > 0 && !found && bad == nil; words = words[1:] {
		var ok bool
		switch word, more := words[0], len(words) > 1; {
		case more && (Is(word, "maxlen") || Is(word, "minid")):
			words, bad = a.parseTrimming(words)
		case more && Is(word, "limit"):
			words, limited = words[1:], true
			if a.limit, ok = parseCount(words[0], math.MinInt64); !ok {
				bad = ErrNotInteger
			} else if a.limit < 0 {
				bad = invalid("The LIMIT argument must be >= 0.")
			}
		case !adds:
			bad = ErrSyntax
		case Is(word, "nomkstream"):
			a.onlyIfExists = true
		default:
			found, bad = true, a.parseNewID(word)
		}
	}
	switch trims := a.byLength || a.byID; {
	case bad != nil:
	case a.limit > 0 && !trims:
		bad = invalid("syntax error, LIMIT cannot be used without specifying a trimming strategy")
	case !adds && !trims:
		bad = invalid("syntax error, XTRIM must be called with a trimming strategy")
	case limited && !a.approximate:
		bad = invalid("syntax error, LIMIT cannot be used without the special ~ option")
	case !limited:
		a.limit = usualTrimLimit
	}
	return words, bad
}

// parseTrimming returns the words from the last that it has taken.
func (a *addition) parseTrimming(words [][]byte) (_ [][]byte, bad *wire.Refusal) {
	if a.byLength || a.byID {
		return words, invalid("syntax error, MAXLEN and MINID options at the same time are not compatible")
	}
	a.byLength, a.byID = Is(words[0], "maxlen"), Is(words[0], "minid")
	if words = words[1:]; len(words) > 1 && (Is(words[0], "~") || Is(words[0], "=")) {
		a.approximate, words = Is(words[0], "~"), words[1:]
	}
	var ok bool
	if a.byID {
		a.least, bad = parseID(words[0], 0)
	} else if a.length, ok = parseCount(words[0], math.MinInt64); !ok {
		bad = ErrNotInteger
	} else if a.length < 0 {
		bad = invalid("The MAXLEN argument must be >= 0.")
	}
	return words, bad
}

func (a *addition) parseNewID(word []byte) (bad *wire.Refusal) {
	if Is(word, "*") {
		return nil
	}
	time, open := bytes.CutSuffix(word, []byte("-*"))
	if open && bytes.Contains(time, []byte("-")) {
		return errBadID
	}
	a.id, bad = parseID(time, 0)
	a.ownTime, a.ownSequence = true, !open
	return bad
}

// newID never goes back, whatever the clocks of a shard's primaries do.
func (a *addition) newID(s *stream) (StreamID, *wire.Refusal) {
	id := a.id
	if !a.ownTime {
		id.Time = max(uint64(max(s.runner.tellTime(), 0)), s.Last.Time)
	}
	if !a.ownSequence && id.Time == s.Last.Time {
		id = s.Last.next()
	}
	switch {
	case s.Last == greatestID:
		return id, invalid("The stream has exhausted the last possible ID, unable to add more items")
	case !s.Last.before(id) || a.ownTime && id.Time != a.id.Time:
		return id, invalid("The ID specified in XADD is equal or smaller than the target stream top item")
	}
	return id, nil
}

func addEntry(r *Runner) *wire.Refusal {
	var a addition
	words, bad := a.parse(r.args, true)
	switch {
	case bad != nil:
		return bad
	case len(words) == 0 || len(words)%2 != 0:
		return ErrArity("xadd")
	case a.ownSequence && a.id.isZero():
		return invalid("The ID specified in XADD must be greater than 0-0")
	}
	fields := encodeFields(words)
	return r.withStream(func(s *stream) *wire.Refusal {
		if !s.exists && a.onlyIfExists {
			r.out.Null('$')
			return nil
		}
		id, bad := a.newID(s)
		if bad = cmp.Or(bad, checkValues(fields)); bad != nil {
			return bad
		}
		s.create()
		s.add(id, fields)
		s.Added = min(s.Added, math.MaxInt64-1) + 1
		s.trim(a.trimming)
		r.out.id(id)
		return nil
	})
}

func trimEntries(r *Runner) *wire.Refusal {
	var a addition
	if _, bad := a.parse(r.args, false); bad != nil {
		return bad
	}
	return r.withStream(func(s *stream) *wire.Refusal {
		r.out.count(s.trim(a.trimming))
		return nil
	})
}

func deleteEntries(r *Runner) *wire.Refusal {
	return r.withStream(func(s *stream) *wire.Refusal {
		ids, bad := parseIDs(r.args)
		if bad != nil && s.exists {
			return bad
		}
		before, lostFirst := s.length, false
		for _, id := range ids {
			if s.fields(id) == nil {
				continue
			}
			s.drop(id)
			if lostFirst = lostFirst || id == s.first; s.GreatestDeleted.before(id) {
				s.GreatestDeleted = id
			}
		}
		if lostFirst {
			s.findFirst()
		}
		r.out.count(before - s.length)
		return nil
	})
}

func countEntries(r *Runner) *wire.Refusal {
	return r.withStream(func(s *stream) *wire.Refusal {
		r.out.count(s.length)
		return nil
	})
}

// getEntries is XRANGE or XREVRANGE.
func getEntries(d direction) action {
	return func(r *Runner) *wire.Refusal {
		from, to, count := r.args[0], r.args[1], math.MaxInt
		if d == backward {
			from, to = to, from
		}
		ids, bad := parseIDRange(from, to)
		for rest := r.args[2:]; len(rest) > 0 && bad == nil; rest = rest[min(2, len(rest)):] {
			var ok bool
			if len(rest) < 2 || !Is(rest[0], "count") {
				bad = ErrSyntax
			} else if count, ok = parseCount(rest[1], math.MinInt64); !ok {
				bad = ErrNotInteger
			}
		}
		if bad != nil {
			return bad
		}
		return r.withStream(func(s *stream) *wire.Refusal {
			if count <= 0 && s.exists {
				r.out.Null('*')
			} else {
				s.writeEntries(ids, d, count, nil)
			}
			return nil
		})
	}
}

// parseNewState takes the arguments of XSETID. What they do not give is negative or zero.
func parseNewState(words [][]byte) (state StreamState, bad *wire.Refusal) {
	state.Added = -1
	state.Last, bad = parseID(words[0], 0)
	for rest := words[1:]; len(rest) > 0 && bad == nil; rest = rest[min(2, len(rest)):] {
		var ok bool
		switch {
		case len(rest) > 1 && Is(rest[0], "entriesadded"):
			if state.Added, ok = ParseInteger(rest[1]); !ok {
				bad = ErrNotInteger
			} else if state.Added < 0 {
				bad = invalid("entries_added must be positive")
			}
		case len(rest) > 1 && Is(rest[0], "maxdeletedid"):
			if state.GreatestDeleted, bad = parseID(rest[1], 0); bad == nil && state.Last.before(state.GreatestDeleted) {
				bad = invalid("The ID specified in XSETID is smaller than the provided max_deleted_entry_id")
			}
		default:
			bad = ErrSyntax
		}
	}
	return state, bad
}

// setLastID is XSETID.
func setLastID(r *Runner) *wire.Refusal {
	state, bad := parseNewState(r.args)
	if bad != nil {
		return bad
	}
	return r.withStream(func(s *stream) *wire.Refusal {
		_, hasLater := s.lastAfter(state.Last)
		switch {
		case !s.exists:
			return invalid("no such key")
		case state.Last.before(s.GreatestDeleted):
			return invalid("The ID specified in XSETID is smaller than current max_deleted_entry_id")
		case hasLater:
			return invalid("The ID specified in XSETID is smaller than the target stream top item")
		case state.Added >= 0 && state.Added < int64(s.length):
			return invalid("The entries_added specified in XSETID is smaller than the target stream length")
		case state.Added < 0:
			state.Added = s.Added
		}
		state.GreatestDeleted = cmp.Or(state.GreatestDeleted, s.GreatestDeleted)
		s.StreamState, s.changed = state, true
		r.out.OK()
		return nil
	})
}

// ReplaysAlike reports a command on one stream that does the same whenever it runs, but for the times of consumers. Redis replicates only those.
func (c Call) ReplaysAlike() bool {
	var a addition
	switch c.Name {
	case "xadd", "xtrim":
		_, bad := a.parse(c.Arguments, c.Name == "xadd")
		return bad == nil && !a.approximate && (a.ownTime || c.Name == "xtrim")
	case "xclaim":
		return Is(c.Arguments[2], "0")
	}
	return c.Name == "xgroup" || c.Name == "xack" || c.Name == "xdel" || c.Name == "xsetid"
}
