package wire

import (
	"errors"
	"testing"
)

func TestBadCreditsAreRefusedByTheirReaderAndDropNoEarlierAnswer(t *testing.T) {
	frame := (&Response{Call: 1, Verb: Change, Position: 7}).Append(nil)
	frame = Credits{Spare: 1, Commit: -1}.Response().Append(frame)
	var response Response
	rest, err := response.Decode(frame)
	if err != nil || response.Call != 1 {
		t.Fatalf("the first answer is to call %d: %v", response.Call, err)
	}
	if _, err := response.Decode(rest); !errors.Is(err, ErrMalformed) {
		t.Errorf("decoding a negative time gave %v", err)
	}
}
