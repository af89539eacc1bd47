package control

import (
	"testing"
	"time"
)

func TestARollCallStandsOnlyBrieflyAndUnderItsLeader(t *testing.T) {
	began := time.Now()
	last, soon := &answeredRoll{began, 3, 7}, began.Add(aheadRollEvery)
	if !last.holdsAt(answeredRoll{soon, 3, 7}, aheadRollLife) {
		t.Error("a call does not last until the next")
	}
	for name, now := range map[string]answeredRoll{
		"old":                  {began.Add(aheadRollLife), 3, 7},
		"of another term":      {soon, 4, 7},
		"under another leader": {soon, 3, 8},
		"from the future":      {began.Round(0).Add(-time.Hour), 3, 7},
	} {
		if last.holdsAt(now, aheadRollLife) {
			t.Errorf("a call stands although it is %s", name)
		}
	}
	if (*answeredRoll)(nil).holdsAt(*last, aheadRollLife) {
		t.Error("a call stands although none has succeeded")
	}
}
