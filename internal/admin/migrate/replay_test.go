package migrate

import (
	"errors"
	"testing"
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
