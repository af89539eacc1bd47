package command

import (
	"math"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// timeScale is one of the four ways in which Redis states a time.
type timeScale struct {
	milliseconds int64 // In one unit.
	expiry       shard.Expiry
}

var (
	inSeconds      = timeScale{1000, shard.ExpiryAfter}
	inMilliseconds = timeScale{1, shard.ExpiryAfter}
	atSeconds      = timeScale{1000, shard.ExpiryAt}
	atMilliseconds = timeScale{1, shard.ExpiryAt}
)

// longestLife can be added to any time before the year 2109. Redis refuses a life whose end would overflow.
const longestLife = math.MaxInt64 - 1<<42

func errExpireTime(name string) *wire.Refusal {
	return invalid("invalid expire time in '%s' command", name)
}

// apply makes op expire at the time that a word of the named command states.
func (s timeScale) apply(op *shard.Op, word []byte, name string) *wire.Refusal {
	n, ok := ParseInteger(word)
	if !ok {
		return ErrNotInteger
	}
	most := int64(math.MaxInt64)
	if s.expiry == shard.ExpiryAfter {
		most = longestLife
	}
	if n > most/s.milliseconds || n < math.MinInt64/s.milliseconds {
		return errExpireTime(name)
	}
	op.Expiry, op.Number = s.expiry, n*s.milliseconds
	return nil
}

// nearest rounds some milliseconds to the scale's unit.
func (s timeScale) nearest(t shard.WallTime) int64 {
	whole, part := int64(t)/s.milliseconds, int64(t)%s.milliseconds
	return whole + 2*part/s.milliseconds
}

// applyPositive is apply for the commands that refuse zero and below.
func (s timeScale) applyPositive(op *shard.Op, word []byte, name string) *wire.Refusal {
	bad := s.apply(op, word, name)
	if bad == nil && op.Number <= 0 {
		return errExpireTime(name)
	}
	return bad
}

// lifetimeOption is a word that says when a key expires. An amount follows it if its scale has a unit.
type lifetimeOption struct {
	word    string
	scale   timeScale
	onlyFor shard.OpKind // Zero if it is for OpPut and OpExpire alike.
}

var lifetimeOptions = [...]lifetimeOption{
	{word: "ex", scale: inSeconds},
	{word: "px", scale: inMilliseconds},
	{word: "exat", scale: atSeconds},
	{word: "pxat", scale: atMilliseconds},
	{"keepttl", timeScale{expiry: shard.ExpiryKeep}, shard.OpPut},
	{"persist", timeScale{expiry: shard.ExpiryNever}, shard.OpExpire},
}

// Lifetime is such an option with its amount, as SET, GETEX and the CS. commands take it. The zero value is none.
type Lifetime struct {
	option *lifetimeOption
	amount []byte
}

// ParseLifetime returns the Lifetime that some words start with, and how many of them it takes. That is zero if there is none.
func ParseLifetime(words [][]byte) (_ Lifetime, taken int) {
	for i := range lifetimeOptions {
		switch option := &lifetimeOptions[i]; {
		case !Is(words[0], option.word):
		case option.scale.milliseconds == 0:
			return Lifetime{option: option}, 1
		case len(words) > 1:
			return Lifetime{option, words[1]}, 2
		}
	}
	return Lifetime{}, 0
}

// Suits reports whether an op of some kind can have the lifetime.
func (l Lifetime) Suits(kind shard.OpKind) bool {
	if l.option != nil && l.option.onlyFor != 0 {
		return kind == l.option.onlyFor
	}
	return kind == shard.OpPut || kind == shard.OpExpire
}

// Apply gives the lifetime to an op of the named command.
func (l Lifetime) Apply(op *shard.Op, name string) *wire.Refusal {
	switch {
	case l.option == nil:
	case l.option.scale.milliseconds == 0:
		op.Expiry = l.option.scale.expiry
	default:
		return l.option.scale.applyPositive(op, l.amount, name)
	}
	return nil
}
