package command

import (
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file has the commands on the lifetimes of a hash's fields. deadlines.go has their stored form.

// What these commands say of each field.
const (
	noSuchField   = -2
	noLifetime    = -1
	conditionOff  = 0
	lifetimeSet   = 1
	deletedAtOnce = 2
)

var errFieldCount = invalid("numfields should be greater than 0 and match the provided number of fields")

// cutFields splits words at FIELDS. The number behind that must count the rest, in groups of stride.
func cutFields(words [][]byte, stride int, checkOptions func([][]byte) *wire.Refusal) (fields [][]byte, _ *wire.Refusal) {
	at := slices.IndexFunc(words[:len(words)-1], func(word []byte) bool { return Is(word, "fields") })
	if at < 0 {
		return nil, errFieldCount
	}
	if bad := checkOptions(words[:at]); bad != nil {
		return nil, bad
	}
	return countedFields(words[at+1:], stride, errFieldCount)
}

func countedFields(words [][]byte, stride int, miscounted *wire.Refusal) (fields [][]byte, _ *wire.Refusal) {
	n, ok := ParseInteger(words[0])
	fields = words[1:]
	switch {
	case !ok:
		return nil, ErrNotInteger
	case n <= 0 || len(fields)%stride != 0 || n != int64(len(fields)/stride):
		return nil, miscounted
	}
	return fields, nil
}

// onFields makes an action of a command that takes only FIELDS, and replies with something for each.
func onFields(miscounted *wire.Refusal, do func(r *Runner, c *collection, f field, found bool)) action {
	return func(r *Runner) *wire.Refusal {
		if !Is(r.args[0], "fields") {
			return ErrSyntax
		}
		names, bad := countedFields(r.args[1:], 1, miscounted)
		if bad != nil {
			return bad
		}
		c, bad := r.open(shard.TypeHash)
		if bad == nil {
			c.eachNamed(names, func(f field, found bool) { do(r, c, f, found) })
		}
		return bad
	}
}

// eachNamed starts a reply with an item for each name, visits those fields, and saves any change.
func (c *collection) eachNamed(names [][]byte, visit func(f field, found bool)) {
	c.runner.out.Array(len(names))
	for _, name := range names {
		f, found := c.getField(name)
		visit(f, found && c.size > 0)
	}
	c.save()
}

// fieldDeadline is a time that a command has named for some fields. The zero value is none.
type fieldDeadline struct {
	at     shard.WallTime
	passed bool
}

func (r *Runner) parseFieldDeadline(scale timeScale, word []byte) (fieldDeadline, *wire.Refusal) {
	var op shard.Op
	if bad := scale.apply(&op, word, r.command.Name); bad != nil {
		return fieldDeadline{}, bad
	}
	if op.Number < 0 {
		return fieldDeadline{}, errExpireTime(r.command.Name)
	}
	return fieldDeadline{r.store.deadline(&op), r.store.hasPassed(&op)}, nil
}

// retime gives a deadline to a field that the hash has.
func (c *collection) retime(f field, to fieldDeadline) {
	switch {
	case to.passed:
		c.drop(f.item)
	case to.at != 0 || f.deadline != 0:
		f.value, f.deadline = slices.Clone(f.value), to.at
		c.putField(f)
	}
}

// expireFields is HEXPIRE and its kin.
func expireFields(scale timeScale) action {
	return func(r *Runner) *wire.Refusal {
		var condition shard.Condition
		names, bad := cutFields(r.args[1:], 1, func(options [][]byte) (bad *wire.Refusal) {
			condition, bad = parseExpireCondition(options)
			return bad
		})
		if bad != nil {
			return bad
		}
		to, bad := r.parseFieldDeadline(scale, r.args[0])
		c, wrongType := r.open(shard.TypeHash)
		if bad = cmp.Or(bad, wrongType); bad != nil {
			return bad
		}
		c.eachNamed(names, func(f field, found bool) {
			switch {
			case !found:
				r.out.count(noSuchField)
				return
			case !allowsDeadline(condition, f.deadline, to.at):
				r.out.count(conditionOff)
				return
			case to.passed:
				r.out.count(deletedAtOnce)
			default:
				r.out.count(lifetimeSet)
			}
			c.retime(f, to)
		})
		return nil
	}
}

func persistField(r *Runner, c *collection, f field, found bool) {
	switch {
	case !found:
		r.out.count(noSuchField)
	case f.deadline == 0:
		r.out.count(noLifetime)
	default:
		r.out.count(lifetimeSet)
		c.retime(f, fieldDeadline{})
	}
}

// tellLifetimes is HTTL and its kin.
func tellLifetimes(scale timeScale) action {
	return onFields(ErrSyntax, func(r *Runner, _ *collection, f field, found bool) {
		switch {
		case !found:
			r.out.count(noSuchField)
		case f.deadline == 0:
			r.out.count(noLifetime)
		case scale.expiry == shard.ExpiryAfter:
			r.out.Integer(scale.nearest(max(0, f.deadline-r.Clock.Now())))
		default:
			r.out.Integer(scale.nearest(f.deadline))
		}
	})
}

func (r *Runner) replyField(f field, found bool) {
	if r.hold(item{value: f.value}) {
		r.out.value(shard.TypeHash, f.value, found)
	}
}

func takeField(r *Runner, c *collection, f field, found bool) {
	r.replyField(f, found)
	if found {
		c.drop(f.item)
	}
}

// fieldOptions are those of HGETEX and HSETEX.
type fieldOptions struct {
	lifetime     Lifetime
	key, members presence
}

// presence is what a command requires of a key, or of all its fields.
type presence uint8

const (
	anyPresence presence = iota
	absent
	present
)

func (p presence) allows(exists bool) bool { return p == anyPresence || (p == present) == exists }

// require reports whether that fits what was required before.
func (p *presence) require(wanted presence) bool {
	fits := *p == anyPresence || *p == wanted
	*p = wanted
	return fits
}

// parse takes those of HSETEX for OpPut, and those of HGETEX for OpExpire.
func (o *fieldOptions) parse(words [][]byte, kind shard.OpKind) *wire.Refusal {
	for len(words) > 0 {
		lifetime, taken := ParseLifetime(words)
		fits := kind == shard.OpPut
		switch {
		case taken > 0:
			fits = lifetime.Suits(kind) && (o.lifetime.option == nil || o.lifetime.option == lifetime.option)
			o.lifetime = lifetime
		case Is(words[0], "nx"):
			fits = fits && o.key.require(absent)
		case Is(words[0], "xx"):
			fits = fits && o.key.require(present)
		case Is(words[0], "fnx"):
			fits = fits && o.members.require(absent)
		case Is(words[0], "fxx"):
			fits = fits && o.members.require(present)
		default:
			fits = false
		}
		if !fits {
			return ErrSyntax
		}
		words = words[max(taken, 1):]
	}
	return nil
}

// openWithOptions takes the words of HGETEX or HSETEX.
func (r *Runner) openWithOptions(kind shard.OpKind, stride int) (c *collection, o fieldOptions, fields [][]byte, bad *wire.Refusal) {
	fields, bad = cutFields(r.args, stride, func(options [][]byte) *wire.Refusal { return o.parse(options, kind) })
	if bad == nil {
		c, bad = r.open(shard.TypeHash)
	}
	return c, o, fields, bad
}

func (r *Runner) deadlineOf(l Lifetime) (fieldDeadline, *wire.Refusal) {
	if l.amount == nil {
		return fieldDeadline{}, nil
	}
	return r.parseFieldDeadline(l.option.scale, l.amount)
}

// getAndExpireFields is HGETEX.
func getAndExpireFields(r *Runner) *wire.Refusal {
	c, o, names, bad := r.openWithOptions(shard.OpExpire, 1)
	if bad != nil {
		return bad
	}
	to, bad := r.deadlineOf(o.lifetime)
	if bad != nil {
		return bad
	}
	c.eachNamed(names, func(f field, found bool) {
		r.replyField(f, found)
		if found && o.lifetime.option != nil {
			c.retime(f, to)
		}
	})
	return nil
}

// setAndExpireFields is HSETEX.
func setAndExpireFields(r *Runner) *wire.Refusal {
	c, o, pairs, bad := r.openWithOptions(shard.OpPut, 2)
	if bad = cmp.Or(bad, r.checkSizes(pairs, 2)); bad != nil {
		return bad
	}
	if !o.key.allows(c.size > 0) {
		r.out.truth(false)
		return nil
	}
	to, bad := r.deadlineOf(o.lifetime)
	if bad != nil {
		return bad
	}
	for i := 0; i < len(pairs) && o.members != anyPresence; i += 2 {
		if !o.members.allows(c.has(pairs[i])) {
			r.out.truth(false)
			return nil
		}
	}
	keeps := o.lifetime.option != nil && o.lifetime.option.scale.expiry == shard.ExpiryKeep
	for pair := range slices.Chunk(pairs, 2) {
		if keeps {
			c.updateField(item{pair[0], pair[1]})
		} else {
			c.putUntil(item{pair[0], pair[1]}, to)
		}
	}
	c.save()
	r.out.truth(true)
	return nil
}

// updateField gives a field a value, and keeps its lifetime.
func (c *collection) updateField(it item) {
	old, _ := c.getField(it.name)
	c.putField(field{it, old.deadline})
}

func (c *collection) putUntil(it item, to fieldDeadline) {
	if !to.passed {
		c.putField(field{it, to.at})
	} else if c.size > 0 {
		c.remove(it.name)
	}
}

// putTimedFields is for restores and imports. Each field has a name, a value, and a deadline or zero.
func putTimedFields(r *Runner, c *collection) *wire.Refusal {
	const stride = 3
	if len(r.args)%stride != 0 {
		return ErrArity(r.command.Name)
	}
	if bad := r.checkSizes(r.args, stride); bad != nil {
		return bad
	}
	var lapsed [][]byte // They go last, since nothing may follow the removal of the last field.
	deadlines := make([]fieldDeadline, len(r.args)/stride)
	for i := range deadlines {
		if word := r.args[i*stride+2]; string(word) != "0" {
			var bad *wire.Refusal
			if deadlines[i], bad = r.parseFieldDeadline(atMilliseconds, word); bad != nil {
				return bad
			}
		}
	}
	for i, to := range deadlines {
		if name := r.args[i*stride]; to.passed {
			lapsed = append(lapsed, name)
		} else {
			c.putField(field{item{name, r.args[i*stride+1]}, to.at})
		}
	}
	r.args = lapsed
	return removeNamed(r, c)
}
