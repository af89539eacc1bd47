package shard

import (
	"reflect"
	"testing"
)

func TestFingerprintCoversEveryFieldOfAnOp(t *testing.T) {
	op := Op{Kind: OpPut, Key: []byte("k"), Value: []byte("v"), Number: 5, Expiry: ExpiryAfter, If: IfVersion, Version: 9}
	packed := Outcome{Results: []int64{1}}.Pack().WithFingerprint(FingerprintOf([]Op{op}))
	for field := range reflect.TypeFor[Op]().NumField() {
		other := op
		switch v := reflect.ValueOf(&other).Elem().Field(field); {
		case v.Kind() == reflect.Bool:
			v.SetBool(true)
		default:
			v.SetZero()
		}
		if packed.Answers([]Op{other}) {
			t.Errorf("%+v passes for %+v", other, op)
		}
	}
	if !packed.Answers([]Op{op}) || packed.Answers([]Op{op, op}) {
		t.Error("a repeat is not told from a longer write")
	}
	if got := FingerprintOf([]Op{op}); got != 0xef439fc18512 {
		t.Errorf("the fingerprint is now %#x, so repeats would be refused during an upgrade", got)
	}
}

func TestAFingerprintIsInvisibleAndOptional(t *testing.T) {
	ops := []Op{{Kind: OpIncrement, Key: []byte("n"), Number: 1}}
	for _, outcome := range []Outcome{{Results: []int64{-7, 1}}, {Failure: ConditionFailed, Results: []int64{0}}} {
		if got := outcome.Pack().WithFingerprint(FingerprintOf(ops)).Unpack(); !reflect.DeepEqual(got, outcome) {
			t.Errorf("%v reads as %v", outcome, got)
		}
		if !outcome.Pack().Answers(ops) {
			t.Errorf("%v, as an earlier release logged it, does not answer its repeat", outcome)
		}
	}
}
