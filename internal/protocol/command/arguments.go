package command

import (
	"bytes"
	"math"
	"strconv"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Is reports whether word is the lower-case keyword, in any case.
func Is(word []byte, keyword string) bool {
	if len(word) != len(keyword) {
		return false
	}
	for i, b := range word {
		if lower(b) != keyword[i] {
			return false
		}
	}
	return true
}

func lower(b byte) byte {
	if 'A' <= b && b <= 'Z' {
		return b + ('a' - 'A')
	}
	return b
}

// AppendLower appends a word in lower case.
func AppendLower(dst, word []byte) []byte {
	for _, b := range word {
		dst = append(dst, lower(b))
	}
	return dst
}

// ParseInteger accepts exactly what Redis does: no sign but '-', no leading zero.
func ParseInteger(word []byte) (int64, bool) {
	digits, negative := bytes.CutPrefix(word, []byte{'-'})
	if len(digits) == 0 || len(digits) > 19 || digits[0] == '0' && len(word) > 1 {
		return 0, false
	}
	var n uint64 // Nineteen digits cannot overflow it.
	for _, b := range digits {
		if b < '0' || b > '9' {
			return 0, false
		}
		n = n*10 + uint64(b-'0')
	}
	if negative {
		return -int64(n), n <= -math.MinInt64
	}
	return int64(n), n <= math.MaxInt64
}

// parseCount takes an integer that is at least least.
func parseCount(word []byte, least int64) (int, bool) {
	n, ok := ParseInteger(word)
	return int(n), ok && n >= least
}

// parseFloat takes a decimal number, or an infinity. A number that is out of range becomes zero or infinite.
func parseFloat(word []byte) (f float64, inRange, ok bool) {
	f, err := strconv.ParseFloat(string(word), 64)
	if ok = (err == nil || math.IsInf(f, 0)) && !math.IsNaN(f) && !bytes.ContainsAny(word, "_xX"); f != 0 {
		return f, err == nil, ok
	}
	if at := bytes.IndexAny(word, "eE"); at >= 0 {
		word = word[:at]
	}
	return f, !bytes.ContainsAny(word, "123456789"), ok
}

// AppendScore writes a score as Redis does, with the fewest digits that give it back.
func AppendScore(dst []byte, score float64) []byte {
	const plainZeros = 7
	switch {
	case math.IsInf(score, 1):
		return append(dst, "inf"...)
	case math.IsInf(score, -1):
		return append(dst, "-inf"...)
	case math.Abs(score) <= math.MaxInt64/2 && score == math.Trunc(score):
		return strconv.AppendInt(dst, int64(score), 10)
	}
	var room [32]byte
	mantissa, power, _ := bytes.Cut(strconv.AppendFloat(room[:0], score, 'e', -1, 64), []byte{'e'})
	exponent, _ := strconv.Atoi(string(power))
	digits := max(1, len(bytes.TrimPrefix(mantissa, []byte{'-'}))-1)
	if last := exponent - digits + 1; last >= 0 && last <= plainZeros || last < 0 && (last > -plainZeros || max(exponent, -exponent) < 4) {
		return strconv.AppendFloat(dst, score, 'f', -1, 64)
	}
	return strconv.AppendInt(append(append(dst, mantissa...), 'e', power[0]), int64(max(exponent, -exponent)), 10)
}

// checkSizes refuses a member that could not be stored. Every stride-th word is a name, starting with the first.
func (r *Runner) checkSizes(words [][]byte, stride int) *wire.Refusal {
	for i, word := range words {
		if i%stride == 0 && len(word) > r.level.MaxMemberBytes() {
			return errMemberSize(len(word), r.level)
		} else if len(word) > shard.MaxValueBytes {
			return errValueSize(len(word))
		}
	}
	return nil
}
