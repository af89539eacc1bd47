package shard

import "testing"

func TestALockOutlastsEveryLaterGeneration(t *testing.T) {
	first := Generation(0).AfterRenewal()
	lock, earlierReleases := Row{Version: 5, Value: []byte("{}")}, Row{Version: 5}
	for _, g := range []Generation{0, 1, first, first.AfterLoss(), first.AfterRenewal()} {
		if !lock.Locks(g) || earlierReleases.Locks(g) != (g >= first) || (Row{}).Locks(g) {
			t.Errorf("in generation %d, a lock holds: %v, and an empty one: %v", g, lock.Locks(g), earlierReleases.Locks(g))
		}
	}
}
