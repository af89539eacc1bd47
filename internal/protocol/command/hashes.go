package command

import (
	"bytes"
	"cmp"
	"math/big"
	"strconv"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func setFields(name string, answer func(o *reply, added int)) action {
	return func(r *Runner) *wire.Refusal {
		if len(r.args)%2 != 0 {
			return ErrArity(name)
		}
		c, bad := r.open(shard.TypeHash)
		if bad = cmp.Or(bad, r.checkSizes(r.args, 2)); bad != nil {
			return bad
		}
		before := c.size
		for i := 0; i < len(r.args); i += 2 {
			c.put(item{r.args[i], r.args[i+1]})
		}
		c.save()
		answer(&r.out, c.size-before)
		return nil
	}
}

func setNewField(r *Runner, c *collection) *wire.Refusal {
	if bad := r.checkSizes(r.args, 2); bad != nil {
		return bad
	}
	absent := !c.has(r.args[0])
	if r.out.truth(absent); absent {
		c.replace(item{r.args[0], r.args[1]}, nil, false)
	}
	return nil
}

func hasField(r *Runner, c *collection) *wire.Refusal {
	r.out.truth(c.has(r.args[0]))
	return nil
}

func measureField(r *Runner, c *collection) *wire.Refusal {
	value, _ := c.get(r.args[0])
	r.out.count(len(value))
	return nil
}

func getFields(r *Runner, c *collection) *wire.Refusal {
	if r.out.Map(c.size); c.large {
		c.each(func(it item) bool {
			if r.hold(it) {
				r.out.bulk(it.name)
				r.out.bulk(it.value)
			}
			return !r.Stopped()
		})
	}
	for rest := c.items; len(rest) > 0; { // Names and values alternate there too.
		var part []byte
		part, rest = cutBytes(rest)
		r.out.bulk(part)
	}
	return nil
}

// getParts lists one part of each field.
func getParts(part func(item) []byte) func(*Runner, *collection) *wire.Refusal {
	return func(r *Runner, c *collection) *wire.Refusal {
		c.each(func(it item) bool { return r.pick(item{name: part(it)}) })
		r.out.names(&r.picked)
		return nil
	}
}

// updateField replaces the value of the field that the first argument names. An absent one counts as 0.
func (r *Runner) updateField(update func(old []byte) ([]byte, *wire.Refusal)) *wire.Refusal {
	c, bad := r.open(shard.TypeHash)
	if bad = cmp.Or(bad, r.checkSizes(r.args, 2)); bad != nil {
		return bad
	}
	old, found := c.get(r.args[0])
	if !found {
		old = []byte("0")
	}
	value, bad := update(old)
	if bad != nil {
		return bad
	}
	if it := (item{r.args[0], value}); c.timed() {
		c.updateField(it)
	} else {
		c.replace(it, old, found)
	}
	c.save()
	return nil
}

func incrementField(r *Runner) *wire.Refusal {
	amount, ok := ParseInteger(r.args[1])
	if !ok {
		return ErrNotInteger
	}
	return r.updateField(func(text []byte) ([]byte, *wire.Refusal) {
		old, ok := ParseInteger(text)
		sum := old + amount
		switch {
		case !ok:
			return nil, invalid("hash value is not an integer")
		case (sum > old) != (amount > 0):
			return nil, errOverflow
		}
		r.out.Integer(sum)
		return strconv.AppendInt(nil, sum, 10), nil
	})
}

// Redis adds in the long double of x86, and keeps 17 decimals. So 0.1 and 0.2 make 0.3.
const (
	longDoubleBits     = 64
	longDoubleExponent = 16384
	longDoubleText     = 5 << 10
	keptDecimals       = 17
)

func (r *Runner) parseLongDouble(word []byte) (*big.Float, bool) {
	if len(word) >= longDoubleText || !r.spend(len(word)/digitsPerVisit) {
		return nil, false
	}
	switch near, inRange, ok := parseFloat(word); {
	case !ok:
		return nil, false
	case inRange && (near == 0 || big.NewFloat(near).IsInf()):
		return big.NewFloat(near).SetPrec(longDoubleBits), true
	}
	f, _, err := big.ParseFloat(string(word), 0, longDoubleBits, big.ToNearestEven)
	return f, err == nil && !f.IsInf() && f.Sign() != 0 && fitsLongDouble(f)
}

func fitsLongDouble(f *big.Float) bool {
	exponent := f.MantExp(nil)
	return max(exponent, -exponent) <= longDoubleExponent
}

func incrementFieldByFloat(r *Runner) *wire.Refusal {
	amount, ok := r.parseLongDouble(r.args[1])
	if !ok {
		return errNotFloat
	} else if amount.IsInf() {
		return invalid("value is NaN or Infinity")
	}
	return r.updateField(func(old []byte) ([]byte, *wire.Refusal) {
		sum, ok := r.parseLongDouble(old)
		if !ok {
			return nil, invalid("hash value is not a float")
		}
		return r.addLongDoubles(sum, amount)
	})
}

// addLongDoubles replies with the sum, and returns that text.
func (r *Runner) addLongDoubles(sum, amount *big.Float) ([]byte, *wire.Refusal) {
	if amount.IsInf() || sum.Add(sum, amount).IsInf() || !fitsLongDouble(sum) {
		return nil, invalid("increment would produce NaN or Infinity")
	}
	if sum.MantExp(nil) < -longDoubleBits { // It rounds to zero, which Append would take milliseconds to find.
		sum.SetInt64(0)
	}
	text := bytes.TrimSuffix(bytes.TrimRight(sum.Append(nil, 'f', keptDecimals), "0"), []byte("."))
	if string(text) == "-0" {
		text = text[1:]
	}
	r.spend(len(text) / digitsPerVisit)
	r.out.bulk(text)
	return text, nil
}
