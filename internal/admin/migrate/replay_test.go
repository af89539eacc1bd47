package migrate

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"
)

// The source would answer that they have no keys, which ends the import.
func TestTheSourceIsNotAskedAboutCommandsThatOnlyDefineAnIndex(t *testing.T) {
	r := replay{follower: &follower{job: new(job)}}
	for _, name := range []string{"FT.CREATE", "_FT._CREATEIFNX", "FT._DROPINDEXIFX"} {
		if err := r.take(value{items: []value{{text: []byte(name)}, {text: []byte("users")}}}); err != nil {
			t.Fatal(err)
		}
	}
	if len(r.opaque) != 1 || r.opaque[0].question[2] != "ft._dropindexifx" {
		t.Errorf("the source is asked %v, want only the command that may delete keys", r.opaque)
	}
}

func TestAMoveOfSlotsEndsTheImportWithItsReason(t *testing.T) {
	for _, verb := range []string{"SETSLOT", "SYNCSLOTS", "FLUSHSLOT"} {
		r := replay{follower: &follower{job: new(job)}}
		if err := r.take(value{items: []value{{text: []byte("CLUSTER")}, {text: []byte(verb)}}}); !errors.Is(err, errResharded) {
			t.Errorf("CLUSTER %s gave %v", verb, err)
		}
	}
}

func TestAKeyWhoseMemberGetsALifetimeInKeyDBIsNamed(t *testing.T) {
	var named strings.Builder
	r := replay{follower: &follower{job: newJob(Options{Keys: &named}, 1)}}
	command := value{items: []value{{text: []byte("PEXPIREMEMBERAT")}, {text: []byte("online")}, {text: []byte("ada")}, {text: []byte("1000")}}}
	if err := r.take(command); err != nil || !strings.Contains(named.String(), `"online": it is a collection whose members expire`) {
		t.Errorf("it printed %q: %v", &named, err)
	}
}

func TestAMovedDeadlineStaysADeadline(t *testing.T) {
	if past, far := skew(-time.Hour).move(1), skew(time.Hour).move(math.MaxInt64); past != 1 || far != math.MaxInt64 {
		t.Errorf("the first has become %d, and the last %d", past, far)
	}
}
