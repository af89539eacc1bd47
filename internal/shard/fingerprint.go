package shard

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Fingerprint tells a repeat of a write from a different write under the same
// request id (W2). Zero means that none was taken.
type Fingerprint uint64

const (
	fingerprintBits = 48
	// failureBits is the part of a packed outcome's first number that holds its Failure.
	// The fingerprint lies above, where a reader that knows of none ignores it.
	failureBits = 8
)

// FingerprintOf returns the fingerprint of a write's ops. Logs hold it, so it must not
// change from one release to the next.
func FingerprintOf(ops []Op) Fingerprint {
	var hash uint64
	for i := range ops {
		op := &ops[i]
		fields := [20]byte{byte(op.Kind), byte(op.Expiry), byte(op.If)}
		if op.Optional {
			fields[3] = 1
		}
		binary.LittleEndian.PutUint64(fields[4:], uint64(op.Number))
		binary.LittleEndian.PutUint64(fields[12:], uint64(op.Version))
		hash = xxh3.HashSeed(op.Value, xxh3.HashSeed(op.Key, xxh3.HashSeed(fields[:], hash)))
	}
	return Fingerprint(max(1, hash>>(64-fingerprintBits)))
}

// WithFingerprint returns a copy of p that also holds its write's fingerprint.
func (p PackedOutcome) WithFingerprint(f Fingerprint) PackedOutcome {
	r := reader{rest: p}
	first := uint64(Failure(r.number())) | uint64(f)<<failureBits
	return append(binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64+len(r.rest)), first), r.rest...)
}

// Answers reports whether p may be the outcome of these ops. Without a fingerprint
// it may be that of any.
func (p PackedOutcome) Answers(ops []Op) bool {
	r := reader{rest: p}
	f := Fingerprint(r.number() >> failureBits)
	return f == 0 || f == FingerprintOf(ops)
}
