package wire

import (
	"encoding/binary"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// An encoded Get or Scan without times starts with its call, verb and shard. Then come its bounds, which are After and MaxAge.
const (
	numbersBeforeBounds = 3
	boundNumbers        = 2
)

func skipNumbers(request []byte, numbers int) []byte {
	for range numbers {
		_, size := binary.Uvarint(request)
		request = request[size:]
	}
	return request
}

// SubjectOf returns the part of an encoded Get or Scan that says what it reads in its shard. The request has no times.
func SubjectOf(request []byte) []byte { return skipNumbers(request, numbersBeforeBounds+boundNumbers) }

// AppendWithin appends such a request to frame, with other bounds.
func AppendWithin(frame, request []byte, after shard.Position, maxAge time.Duration) []byte {
	frame = append(frame, request[:len(request)-len(skipNumbers(request, numbersBeforeBounds))]...)
	frame = binary.AppendUvarint(frame, uint64(after))
	frame = binary.AppendUvarint(frame, uint64(maxAge))
	return append(frame, SubjectOf(request)...)
}
