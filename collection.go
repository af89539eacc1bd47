package cascade

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"
	"strconv"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Type says what a key holds. Its String is the word that Redis has for it.
type Type = shard.Type

// The types. All but the first are collections. A collection exists
// for as long as it has a member, and a stream until it is deleted. Delete, Expire, CheckOp and DeleteTag work on keys of any type.
const (
	TypeString    Type = shard.TypeString
	TypeHash      Type = shard.TypeHash
	TypeSet       Type = shard.TypeSet
	TypeSortedSet Type = shard.TypeSortedSet
	TypeList      Type = shard.TypeList
	TypeStream    Type = shard.TypeStream
)

// Member is a field of a hash with its Value, a member of a sorted set with its Score, or a member of a set.
// In a list it is a Value, and its Name is a whole number: its place. Places rise from left to right, and may have gaps.
// A stream has members for its entries and for the state of its groups, as internal/protocol/command/streamformat.go lists them.
type Member struct {
	Name  string
	Value []byte
	Score float64
}

// Found is what a read of a collection found at exactly one position of its shard. An absent key reads as an empty one.
type Found[T any] struct {
	Value     T
	Version   Position  // The position of the first key's last write, or zero if it is absent.
	ExpiresAt time.Time // Zero means never.
	Shard     ShardID
	Position  Position
	Node      NodeID // Who answered.
}

// Reply is the strings and numbers of a Redis command's reply, in order and as text. A missing value is nil.
type Reply [][]byte

// Bytes returns the first value, or nil.
func (r Reply) Bytes() []byte {
	if len(r) == 0 {
		return nil
	}
	return r[0]
}

// Int returns the first value as an integer, or zero.
func (r Reply) Int() int {
	n, _ := strconv.Atoi(string(r.Bytes()))
	return n
}

// Float returns the first value as a number, or zero.
func (r Reply) Float() float64 {
	f, _ := strconv.ParseFloat(string(r.Bytes()), 64)
	return f
}

// Strings returns all values.
func (r Reply) Strings() []string { return eachOf(r, 1, func(r Reply) string { return string(r[0]) }) }

// Scored takes the values as members, each followed by its score.
func (r Reply) Scored() []Scored {
	return eachOf(r, 2, func(r Reply) Scored { return Scored{string(r[0]), r[1:].Float()} })
}

func (r Reply) truth() bool { return r.Int() == 1 }

// eachOf converts each run of so many values.
func eachOf[T any](r Reply, width int, convert func(Reply) T) []T {
	if len(r) < width {
		return nil
	}
	all := make([]T, len(r)/width)
	for i := range all {
		all[i] = convert(r[i*width:])
	}
	return all
}

// ifPresent makes a conversion give nil for a missing value.
func ifPresent[T any](convert func(Reply) T) func(Reply) *T {
	return func(r Reply) *T {
		if r.Bytes() == nil {
			return nil
		}
		return new(convert(r))
	}
}

// words is a Redis command, with its name first.
type words [][]byte

func wordsOf(name string, rest ...string) words { return words{[]byte(name)}.with(rest...) }

func (w words) with(more ...string) words {
	for _, word := range more {
		w = append(w, []byte(word))
	}
	return w
}

func (w words) op(opts []WriteOption) Op {
	call, bad := command.Parse(w)
	if bad != nil {
		return Op{bad: bad}
	}
	return newOp(call.Op(shard.RESP2), opts)
}

// CommandOp runs any of Redis's commands on keys that Cascade has, given with its name first. Its
// result is the command's reply if that is an integer, and any other is in Written.Replies. An error fails
// the whole batch. A condition concerns the first key. Those on strings, or on keys of any type, need feature level 5.
func CommandOp(command []string, opts ...WriteOption) Op { return words{}.with(command...).op(opts) }

// Query runs any of those commands that only reads.
func (s *Session) Query(ctx context.Context, command []string, opts ...ReadOption) (Found[Reply], error) {
	return query(ctx, s, words{}.with(command...), opts, func(r Reply) Reply { return r })
}

func query[T any](ctx context.Context, s *Session, w words, opts []ReadOption, convert func(Reply) T) (Found[T], error) {
	call, bad := command.Parse(w)
	if bad != nil {
		return Found[T]{}, &Error{Refusal: *bad}
	}
	if err := s.client.require(ctx, call.Command); err != nil {
		return Found[T]{}, err
	}
	if err := s.storeAll(call.Keys); err != nil {
		return Found[T]{}, err
	}
	req := wire.Request{
		Verb: wire.Get, Shard: shard.Of(call.Keys[0], s.client.shards), Keys: call.Keys, Queries: []shard.Command{call.Append(nil, shard.RESP2)},
	}
	plan, err := s.prepare(&req, s.client.plan(ctx), opts)
	if err != nil {
		return Found[T]{}, err
	}
	r := s.client.router.Do(ctx, &req, plan)
	if r.Err != nil {
		return Found[T]{}, r.Err
	}
	row := r.Response.Rows[0]
	found := Found[T]{Version: row.Version, ExpiresAt: timeOf(row.ExpiresAt), Shard: r.Shard, Position: r.Response.Position, Node: r.Node}
	if bytes.HasPrefix(row.Value, []byte("-")) {
		return found, &Error{Refusal: *wire.RefusalIn(row.Value), Shard: r.Shard, Node: r.Node}
	}
	found.Value = convert(command.Texts(row.Value))
	return found, nil
}

// Type reads a key of any type. The Item has a Value only if that is TypeString.
func (s *Session) Type(ctx context.Context, key string, opts ...ReadOption) (Item, error) {
	item, err := s.Get(ctx, key, opts...)
	if errors.Is(err, ErrWrongType) {
		return item, nil
	}
	return item, err
}

var scanCommands = map[Type]string{TypeHash: "hscan", TypeSet: "sscan", TypeSortedSet: "zscan", TypeList: "cs.lscan", TypeStream: "cs.xscan"}

// Members yields a collection of any type and size, page after page and in no order, and stops after an error.
// It is no snapshot, but yields a member that is there all the while exactly once.
// A list comes in order. An LINSERT, or an LREM in a short list, moves values meanwhile.
func (s *Session) Members(ctx context.Context, key string, opts ...ReadOption) iter.Seq2[Member, error] {
	return func(yield func(Member, error) bool) {
		item, err := s.Type(ctx, key, opts...)
		if item.Exists() && item.Type == TypeString {
			err = &Error{Refusal: *wire.ErrWrongType, Shard: item.Shard, Node: item.Node}
		}
		for cursor := "0"; err == nil && item.Exists(); {
			var page Found[Reply]
			scan := []string{scanCommands[item.Type], key, cursor, "count", strconv.Itoa(defaultPageRows)}
			if page, err = s.Query(ctx, scan, append(slices.Clip(opts), After(item.Position))...); err != nil {
				break
			}
			for _, member := range page.Value[1:].members(item.Type) {
				if !yield(member, nil) {
					return
				}
			}
			if cursor, item.Position = string(page.Value[0]), page.Position; cursor == "0" {
				return
			}
		}
		if err != nil {
			yield(Member{}, err)
		}
	}
}

func (r Reply) members(t Type) []Member {
	switch t {
	case TypeHash, TypeList, TypeStream:
		return eachOf(r, 2, func(r Reply) Member { return Member{Name: string(r[0]), Value: r[1]} })
	case TypeSortedSet:
		return eachOf(r, 2, func(r Reply) Member { return Member{Name: string(r[0]), Score: r[1:].Float()} })
	default:
		return eachOf(r, 1, func(r Reply) Member { return Member{Name: string(r[0])} })
	}
}

// result runs one op, and returns its result too.
func (s *Session) result(ctx context.Context, op Op) (int64, Written, error) {
	w, err := s.Batch(ctx, op)
	if len(w.Results) == 0 {
		return 0, w, err
	}
	return w.Results[0], w, err
}

// replyTo runs one op, and converts its reply.
func replyTo[T any](ctx context.Context, s *Session, op Op, convert func(Reply) T) (T, Written, error) {
	w, err := s.Batch(ctx, op)
	if len(w.Replies) == 0 {
		return convert(nil), w, err
	}
	return convert(w.Replies[0]), w, err
}
