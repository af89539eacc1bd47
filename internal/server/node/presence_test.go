package node

import (
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

func TestTheNoteVouchesPastAnAbsenceOnlyOnceTheProtocolIsSure(t *testing.T) {
	before, after := clock.Presence{WallLead: time.Hour}, clock.Presence{WallLead: time.Hour, Resumes: 1}
	var noted []clock.Presence
	p := presence{last: before, noted: before, note: func(now clock.Presence) error {
		noted = append(noted, now)
		return nil
	}}
	for i, step := range []struct {
		now        clock.Presence
		away, sure bool
	}{{before, false, true}, {after, true, false}, {after, false, false}, {after, false, true}, {after, false, true}} {
		if away := p.wasAway(step.now); away != step.away || p.keepNote(step.sure) != nil {
			t.Errorf("step %d: away is %t", i, away)
		}
	}
	if !slices.Equal(noted, []clock.Presence{{}, after}) {
		t.Errorf("it noted %+v", noted)
	}
}
