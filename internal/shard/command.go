package shard

import (
	"encoding/binary"
	"iter"
	"slices"
)

// Dialect is a version of RESP. Whoever evaluates a Command words its reply in one.
type Dialect uint8

// The dialects.
const (
	RESP2 Dialect = 2
	RESP3 Dialect = 3
)

// Command is a Redis command on keys, without its first key:
//
//	dialect count key:bytes... name:bytes argument:bytes...
//
// The count is that of the further keys. Package command gives it its meaning.
type Command []byte

// AppendCommand appends a Command to dst.
func AppendCommand(dst []byte, dialect Dialect, furtherKeys [][]byte, name string, arguments [][]byte) Command {
	dst = binary.AppendUvarint(append(dst, byte(dialect)), uint64(len(furtherKeys)))
	for _, key := range furtherKeys {
		dst = appendBytes(dst, key)
	}
	dst = append(binary.AppendUvarint(dst, uint64(len(name))), name...)
	for _, argument := range arguments {
		dst = appendBytes(dst, argument)
	}
	return dst
}

// Unpack appends the further keys, the name and the arguments to words. It reports false if c is malformed.
func (c Command) Unpack(words [][]byte) (_ [][]byte, furtherKeys int, _ Dialect, ok bool) {
	r, before := reader{rest: c}, len(words)
	dialect, count := r.number(), r.number()
	for len(r.rest) > 0 && len(words)-before < MaxCommandWords {
		words = append(words, r.bytes())
	}
	ok = !r.failed && len(r.rest) == 0 && count < uint64(len(words)-before) && (dialect == uint64(RESP2) || dialect == uint64(RESP3))
	return words, int(count), Dialect(dialect), ok
}

// HasOneKey reports that there are no further keys.
func (c Command) HasOneKey() bool { return len(c) > 1 && c[1] == 0 }

// Name returns the command's name, in lower case.
func (c Command) Name() []byte {
	r := reader{rest: c}
	r.number()
	for keys := r.number(); keys > 0 && !r.failed; keys-- {
		r.bytes()
	}
	return r.bytes()
}

// FurtherKeys yields the keys after the first.
func (c Command) FurtherKeys() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		r := reader{rest: c}
		r.number()
		for range r.number() {
			if key := r.bytes(); r.failed || !yield(key) {
				return
			}
		}
	}
}

// KeyByKey returns the write's ops, and behind them a check of each further key of a Command.
// So whatever looks at each op's Key misses none.
func (w *Write) KeyByKey() []Op {
	ops := slices.Clip(w.Ops)
	for i := range w.Ops {
		if op := &w.Ops[i]; op.Kind == OpCommand {
			for key := range Command(op.Value).FurtherKeys() {
				ops = append(ops, Op{Kind: OpCheck, Key: key})
			}
		}
	}
	return ops
}
