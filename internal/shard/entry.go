package shard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"
)

// ErrBadEntry reports bytes that are not an entry.
var ErrBadEntry = errors.New("malformed log entry")

// EffectKind says what an Effect does.
type EffectKind uint8

// The kinds of Effect.
const (
	Put EffectKind = iota + 1
	Delete
	DeleteTag // Key is the tag.
	putHead   // How an entry holds a Put of a collection.

	// The Key of these is an ElementKey. Their entry also puts or deletes the collection's head.
	PutElement
	DeleteElement
	// ClearElements has no name in its key. It precedes the first elements of a collection that
	// becomes large, since those of an earlier one may be left.
	ClearElements

	// SetExpiry gives a string that exists a new ExpiresAt and version, and keeps its value. It needs Level5.
	SetExpiry
)

// maxRepeatedBytes is the longest value that an entry repeats when only its key's lifetime changes. A SetExpiry makes
// each copy that lacks the row in memory read it, which costs more than a short value does on the way.
const maxRepeatedBytes = 1 << 10

// OfRow reports that an effect of this kind changes the row of one key.
func (k EffectKind) OfRow() bool { return k == Put || k == Delete || k == SetExpiry }

// OfElements reports that an effect of this kind changes elements, and not a key's row.
func (k EffectKind) OfElements() bool { return PutElement <= k && k <= ClearElements }

// Effect is one change to the state. Applying it never needs the disk (W1).
type Effect struct {
	Kind EffectKind
	Type Type // Of a Put.
	// KeepsValue marks, in a Draft, a Put of the Value that its key has already. The entry may hold a SetExpiry instead.
	KeepsValue bool
	ValueBytes uint32 // Of a SetExpiry: the length of the value that it keeps.
	Key        []byte
	Value      []byte
	ExpiresAt  WallTime
}

// Under reports whether the effect changes a key with this tag. Every effect is under
// the empty tag.
func (e Effect) Under(tag []byte) bool {
	if e.Kind == DeleteTag {
		return len(tag) == 0 || bytes.Equal(e.Key, tag)
	}
	if e.Kind.OfElements() {
		e.Key = ElementKey(e.Key).Owner()
	}
	return len(tag) == 0 || bytes.Equal(Tag(e.Key), tag)
}

// Entry is one record of a shard's log. It never changes, and is stored and
// forwarded as the bytes that its primary wrote:
//
//	hash:8 position epoch time request:bytes outcome:bytes effect...
//	request = [id:16 [date [answered]]]
//	effect = kind key:bytes [value:bytes [expiresAt [type]] | valueBytes expiresAt]
//
// The hash is little-endian, other numbers are varints, and bytes follow their
// length. The hash is the XXH3 of all that follows it, seeded with the previous
// entry's hash.
type Entry struct {
	Point
	raw []byte
}

// Receipt is what a shard remembers of a write, to answer a repeat (W2).
type Receipt struct {
	Request  RequestID
	Position Position
	Time     LogTime
	Outcome  PackedOutcome
	Answered Answered // Only an entry has it, and only from Level5 on.
}

// PackedOutcome is an Outcome as entries and receipts hold it.
type PackedOutcome []byte

// These are added to the Failure of a packed outcome.
const (
	withReplies  Failure = 1 << 6 // A reply follows each result.
	withoutEntry Failure = 1 << 5 // See PackedOutcome.Unlogged.
	outcomeFlags         = withReplies | withoutEntry
)

// Pack encodes o.
func (o Outcome) Pack() PackedOutcome {
	packed := append(make([]byte, 0, 1+len(o.Results)), byte(o.Failure))
	for i, r := range o.Results {
		if packed = binary.AppendVarint(packed, r); o.Replies != nil {
			packed[0] |= byte(withReplies)
			packed = appendBytes(packed, o.Replies[i])
		}
	}
	return packed
}

// HoldsData reports that p has a reply, or a result that says more than yes, no or none.
func (p PackedOutcome) HoldsData() bool {
	const packedOne = 2
	return len(p) > 0 && (Failure(p[0])&withReplies != 0 || slices.ContainsFunc(p[1:], func(b byte) bool { return b > packedOne }))
}

// Unpack decodes p.
func (p PackedOutcome) Unpack() Outcome {
	r := reader{rest: p}
	first := Failure(r.number())
	o := Outcome{Failure: first &^ outcomeFlags}
	for len(r.rest) > 0 {
		result, reply := r.result(first)
		if o.Results = append(o.Results, result); first&withReplies != 0 {
			o.Replies = append(o.Replies, bytes.Clone(reply))
		}
	}
	return o
}

// Draft is an entry that has no place in a log yet. A start entry (S7) has no
// request and no effects.
type Draft struct {
	Epoch    Epoch
	Time     LogTime
	Date     WallTime // See Entry.Date.
	Request  RequestID
	Answered Answered
	Outcome  PackedOutcome
	Effects  []Effect
	Level    Level // The cluster's, which says what the entry may hold.
}

const hashBytes = 8

// After seals d as the entry that follows prev.
func (d Draft) After(prev Point) Entry {
	size := hashBytes + 4*binary.MaxVarintLen64 + len(d.Request) + 4 + len(d.Outcome)
	for _, e := range d.Effects {
		if size += len(e.Key) + 16; !d.omitsValue(&e) {
			size += len(e.Value)
		}
	}
	raw := make([]byte, hashBytes, size)
	raw = binary.AppendUvarint(raw, uint64(prev.Position+1))
	raw = binary.AppendUvarint(raw, uint64(d.Epoch))
	raw = binary.AppendUvarint(raw, uint64(d.Time))
	raw = appendBytes(d.appendRequest(raw), d.Outcome)
	for _, e := range d.Effects {
		if d.omitsValue(&e) {
			e.Kind, e.ValueBytes = SetExpiry, uint32(len(e.Value))
		}
		raw = appendEffect(raw, e)
	}
	hash := chain(prev.Hash, raw)
	binary.LittleEndian.PutUint64(raw, uint64(hash))
	return Entry{Point: Point{Position: prev.Position + 1, Epoch: d.Epoch, Hash: hash}, raw: raw}
}

// omitsValue reports that the entry holds one of the draft's effects as a SetExpiry.
func (d *Draft) omitsValue(e *Effect) bool {
	return e.KeepsValue && d.Level >= Level5 && e.Type == TypeString && len(e.Value) > maxRepeatedBytes
}

func (d *Draft) appendRequest(raw []byte) []byte {
	request := make([]byte, 0, len(d.Request)+2*binary.MaxVarintLen64)
	if d.Date > 0 || d.Request != (RequestID{}) {
		request = append(request, d.Request[:]...)
	}
	if d.Date > 0 || d.Answered > 0 {
		request = binary.AppendUvarint(request, uint64(d.Date))
	}
	if d.Answered > 0 {
		request = binary.AppendUvarint(request, uint64(d.Answered))
	}
	return appendBytes(raw, request)
}

func appendEffect(raw []byte, e Effect) []byte {
	if e.Kind == Put && e.Type != TypeString {
		e.Kind = putHead
	}
	raw = appendBytes(append(raw, byte(e.Kind)), e.Key)
	switch e.Kind {
	case Put:
		return binary.AppendUvarint(appendBytes(raw, e.Value), uint64(e.ExpiresAt))
	case putHead:
		return binary.AppendUvarint(binary.AppendUvarint(appendBytes(raw, e.Value), uint64(e.ExpiresAt)), uint64(e.Type))
	case SetExpiry:
		return binary.AppendUvarint(binary.AppendUvarint(raw, uint64(e.ValueBytes)), uint64(e.ExpiresAt))
	case PutElement, publish, publishSharded:
		return appendBytes(raw, e.Value)
	default:
		return raw
	}
}

func chain(prev Hash, raw []byte) Hash { return Hash(xxh3.HashSeed(raw[hashBytes:], uint64(prev))) }

func appendBytes(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// ParseEntry checks raw's shape and returns an entry that refers to it. Only
// Follows checks the hash.
func ParseEntry(raw []byte) (Entry, error) {
	if len(raw) < hashBytes {
		return Entry{}, ErrBadEntry
	}
	e := Entry{raw: raw}
	e.Hash = Hash(binary.LittleEndian.Uint64(raw))
	r := reader{rest: raw[hashBytes:]}
	e.Position, e.Epoch = Position(r.number()), Epoch(r.number())
	r.number() // The time, the request and the outcome.
	r.bytes()
	r.bytes()
	for len(r.rest) > 0 {
		r.effect()
	}
	if r.failed || e.Position == 0 {
		return Entry{}, ErrBadEntry
	}
	return e, nil
}

// Bytes returns the entry's encoding, which the caller must not change.
func (e Entry) Bytes() []byte { return e.raw }

// SizeOf returns the bytes of some entries.
func SizeOf(entries []Entry) (size int) {
	for i := range entries {
		size += len(entries[i].raw)
	}
	return size
}

// Detach moves the entries' bytes into one new allocation.
func Detach(entries []Entry) {
	own := make([]byte, 0, SizeOf(entries))
	for i, e := range entries {
		own = append(own, e.raw...)
		entries[i].raw = slices.Clip(own[len(own)-len(e.raw):])
	}
}

// Follows reports whether e is intact and comes directly after prev.
func (e Entry) Follows(prev Point) bool {
	return e.Position == prev.Position+1 && e.Hash == chain(prev.Hash, e.raw)
}

// Receipt returns the entry's time, request and outcome. The outcome refers to
// the entry's bytes.
func (e Entry) Receipt() Receipt {
	r := e.body()
	receipt := r.receipt()
	receipt.Position = e.Position
	return receipt
}

// Date returns the time of day at which its primary took the entry, or zero before Level3. Only archives,
// feeds and erasure use it. A LogTime cannot stand in for it, since that loses every pause and takeover.
func (e Entry) Date() WallTime {
	r := e.body()
	r.number()
	request := r.bytes()
	date, _ := binary.Uvarint(request[min(len(request), len(RequestID{})):])
	return WallTime(date)
}

// IsExpiry reports that the entry's changes are its primary's own, for lifetimes that have ended. A client's write has an outcome.
func (e Entry) IsExpiry() bool { return len(e.Receipt().Outcome) == 0 }

// Effects yields the entry's changes in order. They refer to the entry's bytes.
func (e Entry) Effects() iter.Seq[Effect] {
	return func(yield func(Effect) bool) {
		r := e.effects()
		for len(r.rest) > 0 {
			if e := r.effect(); !e.Kind.IsMessage() && !yield(e) {
				return
			}
		}
	}
}

// body returns a reader placed after the position and the epoch.
func (e Entry) body() reader { return reader{rest: skipNumbers(e.raw[hashBytes:], 2)} }

// effects returns a reader placed at the first effect.
func (e Entry) effects() reader {
	r := reader{rest: skipNumbers(e.raw[hashBytes:], 3)}
	r.bytes()
	r.bytes()
	return r
}

// skipNumbers returns what follows some varints, without working out their values.
func skipNumbers(b []byte, count int) []byte {
	for i, digit := range b {
		if count -= int(^digit >> 7); count == 0 {
			return b[i+1:]
		}
	}
	return nil
}

// reader consumes an entry's fields. After a failure it is empty.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) fail() { r.rest, r.failed = nil, true }

func (r *reader) number() uint64 {
	if b := r.rest; len(b) > 0 && b[0] < 0x80 {
		r.rest = b[1:]
		return uint64(b[0])
	}
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *reader) bytes() []byte {
	n := r.number()
	if n > uint64(len(r.rest)) {
		r.fail()
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

func (r *reader) receipt() Receipt {
	receipt := Receipt{Time: LogTime(r.number())}
	request := r.bytes()
	further := reader{rest: request[copy(receipt.Request[:], request):]}
	further.number() // The date.
	receipt.Answered = Answered(further.number())
	receipt.Outcome = r.bytes()
	return receipt
}

func (r *reader) effect() Effect {
	e := Effect{Kind: EffectKind(r.number()), Key: r.bytes()}
	switch e.Kind {
	case Put:
		e.Value, e.ExpiresAt = r.bytes(), WallTime(r.number())
	case SetExpiry:
		length := r.number()
		if length > MaxValueBytes {
			r.fail()
		}
		e.ValueBytes, e.ExpiresAt = uint32(length), WallTime(r.number())
	case Delete, DeleteTag:
	case publish, publishSharded:
		e.Value = r.bytes()
	case putHead:
		e.Kind, e.Value, e.ExpiresAt, e.Type = Put, r.bytes(), WallTime(r.number()), Type(r.number())
		if !e.Type.IsCollection() {
			r.fail()
		}
	case PutElement, DeleteElement, ClearElements:
		if e.Kind == PutElement {
			e.Value = r.bytes()
		}
		if key := ElementKey(e.Key); !key.Valid() || e.Kind == ClearElements && len(key.Name()) > 0 {
			r.fail()
		}
	default:
		r.fail()
	}
	return e
}
