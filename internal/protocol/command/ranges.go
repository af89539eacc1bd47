package command

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// measure is what the ends of a range are given in.
type measure uint8

const (
	byRank measure = iota
	byScore
	byLex
)

// usualRange is how many members a range of scores or names is expected to have.
const usualRange = 16

// selection is a range of a sorted set.
type selection struct {
	by        measure
	direction direction
	open      bool // Options may choose those two.

	start, stop   int64 // Ranks, both included. Negative ones count from the end.
	places, names interval
	offset, limit int64 // A negative limit is none.
	withScores    bool
}

// parse takes the two ends, and the options behind them.
func (s *selection) parse(words [][]byte, storing bool) *wire.Refusal {
	s.limit = -1
	for rest := words[2:]; len(rest) > 0; rest = rest[1:] {
		switch word := rest[0]; {
		case Is(word, "withscores") && !storing:
			s.withScores = true
		case Is(word, "limit") && len(rest) > 2:
			offset, isNumber := ParseInteger(rest[1])
			limit, ok := ParseInteger(rest[2])
			if !isNumber || !ok {
				return ErrNotInteger
			}
			s.offset, s.limit, rest = offset, limit, rest[2:]
		case Is(word, "rev") && s.open && s.direction == forward:
			s.direction = backward
		case Is(word, "byscore") && s.open && s.by == byRank:
			s.by = byScore
		case Is(word, "bylex") && s.open && s.by == byRank:
			s.by = byLex
		default:
			return ErrSyntax
		}
	}
	switch {
	case s.limit != -1 && s.by == byRank:
		return invalid("syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX")
	case s.withScores && s.by == byLex:
		return invalid("syntax error, WITHSCORES not supported in combination with BYLEX")
	case s.direction == backward && s.by != byRank:
		return s.parseEnds(words[1], words[0])
	default:
		return s.parseEnds(words[0], words[1])
	}
}

var errEnds = [...]*wire.Refusal{
	byRank: ErrNotInteger, byScore: invalid("min or max is not a float"), byLex: invalid("min or max not valid string range item"),
}

func (s *selection) parseEnds(low, high []byte) *wire.Refusal {
	var lowFits, highFits bool
	switch s.by {
	case byRank:
		s.start, lowFits = ParseInteger(low)
		s.stop, highFits = ParseInteger(high)
	case byScore:
		s.places.low, lowFits = parseScoreEnd(low, forward)
		s.places.high, highFits = parseScoreEnd(high, backward)
	case byLex:
		s.names.low, lowFits = parseNameEnd(low, forward)
		s.names.high, highFits = parseNameEnd(high, backward)
		if string(low) == "+" || string(high) == "-" || string(high) == "(" {
			s.names = nothing
		}
	}
	if !lowFits || !highFits {
		return errEnds[s.by]
	}
	return nil
}

// parseScoreEnd returns the end of an interval of places at which a direction starts.
func parseScoreEnd(word []byte, d direction) ([]byte, bool) {
	word, excluded := bytes.CutPrefix(word, []byte("("))
	score, _, ok := parseFloat(word)
	if !excluded && math.IsInf(score, 0) && (score > 0) == (d == backward) {
		return nil, ok
	}
	end := ordered(score)
	if excluded == (d == forward) {
		end++
	}
	return binary.BigEndian.AppendUint64(nil, end), ok || len(word) == 0
}

func parseNameEnd(word []byte, d direction) ([]byte, bool) {
	switch {
	case len(word) == 0 || word[0] != '(' && word[0] != '[':
		return nil, string(word) == "-" || string(word) == "+"
	case (word[0] == '(') == (d == forward):
		return justAbove(word[1:]), true
	default:
		return word[1:], true
	}
}

// ranks returns the first rank of a range by rank, and the one after its last.
func (s *selection) ranks(size int) (from, to int) {
	start, stop := s.start, s.stop
	if start < 0 {
		start += int64(size)
	}
	if stop < 0 {
		stop += int64(size)
	}
	return int(max(start, 0)), int(min(stop, int64(size)-1) + 1)
}

func (s *selection) coversAll(size int) bool {
	if s.by == byRank {
		from, to := s.ranks(size)
		return from == 0 && to == size
	}
	return s.places.isAll() && s.names.isAll()
}

// inRange visits a range by score or by name. Names are in order only if all scores are equal, as
// Redis requires. Otherwise every member is looked at.
func (c *collection) inRange(s *selection, expect int, visit func(item) bool) {
	places, names := s.places, s.names
	if names.isEmpty() {
		return
	}
	if !names.isAll() && c.large {
		if score := c.scoreAtEnd(forward); bytes.Equal(score, c.scoreAtEnd(backward)) {
			if places.low = slices.Concat(score, names.low); len(names.high) > 0 {
				places.high = slices.Concat(score, names.high)
			}
		}
	}
	c.inOrder(places, s.direction, expect, func(it item) bool { return !names.holds(it.name) || visit(it) })
}

func (c *collection) scoreAtEnd(d direction) (stored []byte) {
	c.inOrder(interval{}, d, 1, func(it item) bool {
		stored = it.value
		return false
	})
	return stored
}

func (c *collection) pickRange(s *selection) {
	r, skip, limit, expect := c.runner, s.offset, s.limit, usualRange
	switch {
	case s.by == byRank:
		from, to := s.ranks(c.size)
		c.pickRanks(from, to, s.direction)
		return
	case skip < 0 || limit == 0:
		return
	case skip > 0 && s.coversAll(c.size): // The offset is a rank, which may be nearer to the other end.
		from, to := min(skip, int64(c.size)), int64(c.size)
		if limit > 0 {
			to = from + min(limit, to-from)
		}
		c.pickRanks(int(from), int(to), s.direction)
		return
	case limit > 0:
		expect = int(min(skip, shard.MaxPageRows) + min(limit, 8*usualRange))
	}
	c.inRange(s, expect, func(it item) bool {
		skip--
		return skip >= 0 || r.pick(it) && int64(r.picked.len()) != limit
	})
}

// openRange reads a range from the arguments, and then opens a key.
func (r *Runner) openRange(s *selection, key []byte) (*collection, *wire.Refusal) {
	if bad := s.parse(r.args, len(r.keys) > 1); bad != nil {
		return nil, bad
	}
	return &r.first, r.first.load(r, key, shard.TypeSortedSet)
}

func getRange(form selection) action {
	return func(r *Runner) *wire.Refusal {
		s := form
		c, bad := r.openRange(&s, r.keys[0])
		if bad == nil {
			c.pickRange(&s)
			r.out.members(c.kind, &r.picked, s.withScores)
		}
		return bad
	}
}

func storeRange(r *Runner) *wire.Refusal {
	s := selection{open: true}
	c, bad := r.openRange(&s, r.keys[1])
	if bad == nil {
		c.pickRange(&s)
		r.overwrite(c.kind)
	}
	return bad
}

func countRange(by measure) action {
	return func(r *Runner) *wire.Refusal {
		s, count := selection{by: by}, 0
		switch c, bad := r.openRange(&s, r.keys[0]); {
		case bad != nil:
			return bad
		case s.coversAll(c.size):
			count = c.size
		case by == byScore:
			count = c.count(s.places)
		default:
			c.inRange(&s, usualRange, func(item) bool {
				count++
				return true
			})
		}
		r.out.count(count)
		return nil
	}
}

func removeRange(by measure) action {
	return func(r *Runner) *wire.Refusal {
		s := selection{by: by}
		c, bad := r.openRange(&s, r.keys[0])
		if bad != nil {
			return bad
		}
		before := c.size
		c.dropRange(&s)
		c.save()
		r.out.count(before - c.size)
		return nil
	}
}

func (c *collection) dropRange(s *selection) {
	if s.coversAll(c.size) {
		c.empty()
		return
	}
	lowest, highest := s.by == byScore && len(s.places.low) == 0, s.by == byScore && len(s.places.high) == 0
	if from, to := s.ranks(c.size); s.by == byRank {
		lowest, highest = from == 0, to == c.size
	}
	c.pickRange(s)
	switch {
	case lowest:
		c.trim(forward)
	case highest:
		c.runner.picked.reverse()
		c.trim(backward)
	default:
		c.dropPicked()
	}
}
