package cascade

import (
	"context"
	"strconv"
)

// End is one of a list's two. Lists need feature level 5.
type End string

// The ends. Index 0 is at the left, and -1 at the right.
const (
	Left  End = "left"
	Right End = "right"
)

// command returns the name of a command for this end. Anything but the two ends makes one that does not exist.
func (e End) command(verb string) string { return map[End]string{Left: "l", Right: "r"}[e] + verb }

// PushOp adds values at an end of a list, one after the other. Its result is the list's new length.
func PushOp(key string, at End, values [][]byte, opts ...WriteOption) Op {
	return append(wordsOf(at.command("push"), key), values...).op(opts)
}

// PopOp removes up to count values from an end of a list. Its Reply has them.
func PopOp(key string, from End, count int, opts ...WriteOption) Op {
	return wordsOf(from.command("pop"), key, strconv.Itoa(count)).op(opts)
}

// LMoveOp moves a value from an end of one list to an end of another in the same shard. Its Reply has the value, or nil.
func LMoveOp(source, target string, from, to End, opts ...WriteOption) Op {
	return wordsOf("lmove", source, target, string(from), string(to)).op(opts)
}

// LTrimOp keeps only the values from index start to index stop.
func LTrimOp(key string, start, stop int, opts ...WriteOption) Op {
	return wordsOf("ltrim", key, strconv.Itoa(start), strconv.Itoa(stop)).op(opts)
}

// Push runs a PushOp.
func (s *Session) Push(ctx context.Context, key string, at End, values [][]byte, opts ...WriteOption) (Written, error) {
	return s.Batch(ctx, PushOp(key, at, values, opts...))
}

// Pop runs a PopOp, and returns the values. It does not wait for any.
func (s *Session) Pop(ctx context.Context, key string, from End, count int, opts ...WriteOption) ([][]byte, Written, error) {
	return replyTo(ctx, s, PopOp(key, from, count, opts...), Reply.values)
}

// LRange reads the values of a list from index start to index stop, up to 4 MiB. See Members for more.
func (s *Session) LRange(ctx context.Context, key string, start, stop int, opts ...ReadOption) (Found[[][]byte], error) {
	return query(ctx, s, wordsOf("lrange", key, strconv.Itoa(start), strconv.Itoa(stop)), opts, Reply.values)
}

// LLen reads how many values a list has.
func (s *Session) LLen(ctx context.Context, key string, opts ...ReadOption) (Found[int], error) {
	return query(ctx, s, wordsOf("llen", key), opts, Reply.Int)
}

func (r Reply) values() [][]byte { return r }
