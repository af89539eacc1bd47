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

func TestCreditsWithoutARateKeepTheFormOfLevel5(t *testing.T) {
	plain := Credits{Spare: 1, Burst: 2, Commit: 3}
	paced := plain
	paced.Rate = 4
	for credits, numbers := range map[Credits]int{plain: 3, paced: 4} {
		frame := credits.Response().Append(nil)
		response := Response{Credits: Credits{Rate: 9}}
		if rest, err := response.Decode(frame); err != nil || len(rest) > 0 || response.Credits != credits {
			t.Errorf("%+v came back as %+v: %v", credits, response.Credits, err)
		}
		head := (&Response{Call: noCall, Verb: Renew}).Append(nil) // It has no body.
		if len(frame) != len(head)+numbers {
			t.Errorf("%+v has %d bytes after the head, want %d", credits, len(frame)-len(head), numbers)
		}
	}
}
