package transfer

import (
	"errors"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestASnapshotThatIsNotAllowedChangesNothing(t *testing.T) {
	from, to := storeWith(t, testRows), storeWith(t, 3)
	before, refusal := contents(t, to), errors.New("not this one")
	_, err := Fetch(t.Context(), serve(t, NewDonor(Options{Store: from})), to.BeginInstall, testShard, 0, nil, func(at shard.Point) error {
		if want, _ := from.Applied(testShard); at != want {
			t.Errorf("it asked about %+v, and the donor is at %+v", at, want)
		}
		return refusal
	})
	if !errors.Is(err, refusal) || contents(t, to) != before {
		t.Errorf("it gave %v, or changed the copy", err)
	}
}
