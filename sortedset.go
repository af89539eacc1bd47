package cascade

import (
	"context"
	"strconv"

	"github.com/cascade-kv/cascade/internal/wire"
)

// Scored is a member of a sorted set. Members are in order of score, and then of name.
type Scored struct {
	Member string
	Score  float64
}

func formatScore(score float64) string { return strconv.FormatFloat(score, 'g', -1, 64) }

// Span is a range of a sorted set. ByRank, ByScore and ByName make one.
type Span struct {
	by        string // What Redis's commands call the measure.
	low, high string
	reverse   bool
	limit     []string
}

// ByRank selects from one rank to another, both included. The first is 0, and the last is -1.
func ByRank(start, stop int) Span {
	return Span{by: "byrank", low: strconv.Itoa(start), high: strconv.Itoa(stop)}
}

// ByScore selects from one score to another, both included. Either may be infinite. To leave out an end, use math.Nextafter.
func ByScore(low, high float64) Span {
	return Span{by: "byscore", low: formatScore(low), high: formatScore(high)}
}

// ByName selects, among members of one score, from one name up to but not including another. An empty end is no bound.
func ByName(low, high string) Span {
	if high == "" {
		return Span{by: "bylex", low: "[" + low, high: "+"}
	}
	return Span{by: "bylex", low: "[" + low, high: "(" + high}
}

// Reverse makes a read start at the high end, from which ranks then count too.
func (s Span) Reverse() Span {
	s.reverse = true
	return s
}

// Limit makes a read by score or name pass over some members, and then take up to count.
func (s Span) Limit(skip, count int) Span {
	s.limit = []string{"limit", strconv.Itoa(skip), strconv.Itoa(count)}
	return s
}

// ZAddOp stores members of a sorted set. Its result is how many are new. For Redis's options, see CommandOp.
func ZAddOp(key string, members []Scored, opts ...WriteOption) Op {
	w := wordsOf("zadd", key)
	for _, m := range members {
		w = w.with(formatScore(m.Score), m.Member)
	}
	return w.op(opts)
}

// ZIncrByOp adds to a member's score, an absent one counting as zero. Its Reply is the sum.
func ZIncrByOp(key, member string, by float64, opts ...WriteOption) Op {
	return wordsOf("zincrby", key, formatScore(by), member).op(opts)
}

// ZRemOp removes members of a sorted set. Its result is how many existed.
func ZRemOp(key string, members []string, opts ...WriteOption) Op {
	return wordsOf("zrem", key).with(members...).op(opts)
}

// ZRemRangeOp removes a range. Its result is how many members that had. ByRank(0, -101) keeps the highest 100.
func ZRemRangeOp(key string, span Span, opts ...WriteOption) Op {
	if span.reverse || span.limit != nil {
		return Op{bad: wire.Refuse(wire.Invalid, "only a read takes Reverse and Limit")}
	}
	return wordsOf("zremrange"+span.by, key, span.low, span.high).op(opts)
}

// ZPopMinOp removes up to count of the lowest members. Its Reply has them, each followed by its score.
func ZPopMinOp(key string, count int, opts ...WriteOption) Op {
	return wordsOf("zpopmin", key, strconv.Itoa(count)).op(opts)
}

// ZPopMaxOp is ZPopMinOp for the highest.
func ZPopMaxOp(key string, count int, opts ...WriteOption) Op {
	return wordsOf("zpopmax", key, strconv.Itoa(count)).op(opts)
}

// ZAdd runs a ZAddOp.
func (s *Session) ZAdd(ctx context.Context, key string, members []Scored, opts ...WriteOption) (Written, error) {
	return s.Batch(ctx, ZAddOp(key, members, opts...))
}

// ZIncrBy runs a ZIncrByOp, and returns the sum.
func (s *Session) ZIncrBy(ctx context.Context, key, member string, by float64, opts ...WriteOption) (float64, Written, error) {
	return replyTo(ctx, s, ZIncrByOp(key, member, by, opts...), Reply.Float)
}

// ZRem runs a ZRemOp.
func (s *Session) ZRem(ctx context.Context, key string, members []string, opts ...WriteOption) (Written, error) {
	return s.Batch(ctx, ZRemOp(key, members, opts...))
}

// ZRemRange runs a ZRemRangeOp.
func (s *Session) ZRemRange(ctx context.Context, key string, span Span, opts ...WriteOption) (Written, error) {
	return s.Batch(ctx, ZRemRangeOp(key, span, opts...))
}

// ZPopMin runs a ZPopMinOp, and returns the members.
func (s *Session) ZPopMin(ctx context.Context, key string, count int, opts ...WriteOption) ([]Scored, Written, error) {
	return replyTo(ctx, s, ZPopMinOp(key, count, opts...), Reply.Scored)
}

// ZPopMax runs a ZPopMaxOp, and returns the members.
func (s *Session) ZPopMax(ctx context.Context, key string, count int, opts ...WriteOption) ([]Scored, Written, error) {
	return replyTo(ctx, s, ZPopMaxOp(key, count, opts...), Reply.Scored)
}

// ZRange reads a range of up to 4 MiB. ByRank(0, 19).Reverse() is the highest 20. A range by name comes without scores.
func (s *Session) ZRange(ctx context.Context, key string, span Span, opts ...ReadOption) (Found[[]Scored], error) {
	w := wordsOf("zrange", key, span.low, span.high).with(span.limit...)
	if span.by != "byrank" {
		if w = w.with(span.by); span.reverse {
			w[2], w[3] = w[3], w[2]
		}
	}
	if span.reverse {
		w = w.with("rev")
	}
	if span.by == "bylex" {
		return query(ctx, s, w, opts, func(r Reply) []Scored {
			return eachOf(r, 1, func(r Reply) Scored { return Scored{Member: string(r[0])} })
		})
	}
	return query(ctx, s, w.with("withscores"), opts, Reply.Scored)
}

// ZScore reads a member's score, which is nil if there is no such member.
func (s *Session) ZScore(ctx context.Context, key, member string, opts ...ReadOption) (Found[*float64], error) {
	return query(ctx, s, wordsOf("zscore", key, member), opts, ifPresent(Reply.Float))
}

// ZMScore is ZScore for several members.
func (s *Session) ZMScore(ctx context.Context, key string, members []string, opts ...ReadOption) (Found[[]*float64], error) {
	return query(ctx, s, wordsOf("zmscore", key).with(members...), opts, func(r Reply) []*float64 { return eachOf(r, 1, ifPresent(Reply.Float)) })
}

// ZRank reads how many members are below one, which is nil if there is no such member. It takes
// time for each member between that one and the nearer end.
func (s *Session) ZRank(ctx context.Context, key, member string, opts ...ReadOption) (Found[*int], error) {
	return query(ctx, s, wordsOf("zrank", key, member), opts, ifPresent(Reply.Int))
}

// ZRevRank is ZRank for the members above one.
func (s *Session) ZRevRank(ctx context.Context, key, member string, opts ...ReadOption) (Found[*int], error) {
	return query(ctx, s, wordsOf("zrevrank", key, member), opts, ifPresent(Reply.Int))
}

// ZCount counts the members from one score to another, both included.
func (s *Session) ZCount(ctx context.Context, key string, low, high float64, opts ...ReadOption) (Found[int], error) {
	return query(ctx, s, wordsOf("zcount", key, formatScore(low), formatScore(high)), opts, Reply.Int)
}

// ZCard counts a sorted set's members.
func (s *Session) ZCard(ctx context.Context, key string, opts ...ReadOption) (Found[int], error) {
	return query(ctx, s, wordsOf("zcard", key), opts, Reply.Int)
}
