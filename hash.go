package cascade

import (
	"context"
	"maps"
	"slices"
	"strconv"
)

// HSetOp stores fields of a hash. Its result is how many are new.
func HSetOp(key string, fields map[string][]byte, opts ...WriteOption) Op {
	w := wordsOf("hset", key)
	for _, name := range slices.Sorted(maps.Keys(fields)) { // A repeat must be the same write.
		w = append(w, []byte(name), fields[name])
	}
	return w.op(opts)
}

// HSetNXOp stores a field unless it exists. Its result is 1 if it was stored, else 0.
func HSetNXOp(key, field string, value []byte, opts ...WriteOption) Op {
	return append(wordsOf("hsetnx", key, field), value).op(opts)
}

// HDelOp removes fields. Its result is how many existed.
func HDelOp(key string, fields []string, opts ...WriteOption) Op {
	return wordsOf("hdel", key).with(fields...).op(opts)
}

// HIncrByOp adds to a field's decimal 64-bit integer, an absent one counting as zero. Its result is the sum.
func HIncrByOp(key, field string, by int64, opts ...WriteOption) Op {
	return wordsOf("hincrby", key, field, strconv.FormatInt(by, 10)).op(opts)
}

// HIncrByFloatOp is HIncrByOp for any number. Its Reply is the sum.
func HIncrByFloatOp(key, field string, by float64, opts ...WriteOption) Op {
	return wordsOf("hincrbyfloat", key, field, formatScore(by)).op(opts)
}

// HSet runs an HSetOp.
func (s *Session) HSet(ctx context.Context, key string, fields map[string][]byte, opts ...WriteOption) (Written, error) {
	return s.Batch(ctx, HSetOp(key, fields, opts...))
}

// HDel runs an HDelOp.
func (s *Session) HDel(ctx context.Context, key string, fields []string, opts ...WriteOption) (Written, error) {
	return s.Batch(ctx, HDelOp(key, fields, opts...))
}

// HIncrBy runs an HIncrByOp, and returns the sum.
func (s *Session) HIncrBy(ctx context.Context, key, field string, by int64, opts ...WriteOption) (int64, Written, error) {
	return s.result(ctx, HIncrByOp(key, field, by, opts...))
}

// HGet reads a field. The value is nil only if there is none.
func (s *Session) HGet(ctx context.Context, key, field string, opts ...ReadOption) (Found[[]byte], error) {
	return query(ctx, s, wordsOf("hget", key, field), opts, Reply.Bytes)
}

// HMGet is HGet for several fields.
func (s *Session) HMGet(ctx context.Context, key string, fields []string, opts ...ReadOption) (Found[[][]byte], error) {
	return query(ctx, s, wordsOf("hmget", key).with(fields...), opts, func(r Reply) [][]byte { return r })
}

// HGetAll reads a whole hash of up to 4 MiB. See Members for a larger one.
func (s *Session) HGetAll(ctx context.Context, key string, opts ...ReadOption) (Found[map[string][]byte], error) {
	return query(ctx, s, wordsOf("hgetall", key), opts, func(r Reply) map[string][]byte {
		fields := make(map[string][]byte, len(r)/2)
		for ; len(r) >= 2; r = r[2:] {
			fields[string(r[0])] = r[1]
		}
		return fields
	})
}

// HLen counts a hash's fields.
func (s *Session) HLen(ctx context.Context, key string, opts ...ReadOption) (Found[int], error) {
	return query(ctx, s, wordsOf("hlen", key), opts, Reply.Int)
}
