package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestHungDisksAreEvicted(t *testing.T) {
	for name, fault := range map[string]string{
		"both secondaries":                 "fsync b,c 1h",
		"the primary and its successor":    "fsync a,b 1h",
		"the primary and the other":        "fsync a,c 1h",
		"all three":                        "fsync a,b,c 1h",
		"the successor, before a failover": "fsync b 1h \n kill a",
		"the other, before a failover":     "fsync c 1h \n kill a",
		"one, beside a dead one":           "fsync b 1h \n kill c",
		"the primary, beside a dead one":   "fsync a 1h \n kill c",
		"the first recruit of a survivor":  "fsync f5 1h \n kill a,b",
	} {
		for _, regions := range []string{"1", "2"} {
			t.Run(name+" in "+regions, func(t *testing.T) {
				tell(t, `
					cluster nodes=8 regions=`+regions+`
					load 50ms
					`+fault+`
					during 10s f1.serving=yes
					expect writable=yes size=3 gap<4s
				`)
			})
		}
	}
}

func TestAHungDiskIsEvictedWithNobodyToReplaceIt(t *testing.T) {
	for _, hung := range []string{"a", "c"} {
		t.Run(hung, func(t *testing.T) {
			tell(t, `
				cluster nodes=3
				load 50ms
				fsync `+hung+` 1h
				advance 15s
				expect size=2 gap<4s
			`)
		})
	}
}

func TestAPrimaryWhoseReadsHangGivesWay(t *testing.T) {
	tell(t, `
		cluster nodes=6
		load 50ms
		advance 3s
		hang-reads a
		within 1s a.member=no size=3 writable=yes
		advance 20s
		expect gap<1s
	`)
}

func TestReadsThatHangOnEveryMemberMoveNoShard(t *testing.T) {
	tell(t, `
		cluster nodes=3
		load 50ms
		advance 3s
		hang-reads b
		hang-reads c
		hang-reads a
		advance 20s
		expect epoch=1 gap<1s
	`)
}

func TestDisksThatAreAllSlowDoNotHang(t *testing.T) {
	tell(t, `
		cluster nodes=6
		load 50ms
		fsync * 1s
		advance 10s
		expect epoch=1
	`)
}

func TestAMemberWhoseStateAloneFallsBehindIsReplaced(t *testing.T) {
	for _, member := range []string{"a", "c"} {
		t.Run(member, func(t *testing.T) {
			tell(t, `
				cluster
				load 50ms
				backlog `+member+`,f2
				within 9s `+member+`.member=no f1.member=yes writable=yes
			`)
		})
	}
}

func TestMembersThatFallBehindTogetherStay(t *testing.T) {
	tell(t, `
		cluster
		load 50ms
		backlog b
		advance 2s
		backlog c
		during 15s epoch=1
	`)
}

func TestS12ANodeThatIsBehindIsStillTheThirdDisk(t *testing.T) {
	tell(t, `
		cluster nodes=3
		load 50ms
		pause c
		within 2s members=a,b writable=yes
		advance 1s
		store down               # so it stays a joiner
		backlog c
		resume c
		during 15s writable=yes
		store up
		within 1s members=a,b,c
	`)
}

// Each further swap of thousands of shards takes seconds.
func TestASecondaryWhoseDiskHangsLeavesALargeCohortToTheOther(t *testing.T) {
	t.Parallel()
	c := calmCluster(t, shape{nodes: 8, regions: 2, shards: 600, syncSets: 1})
	config := c.store.config(0)
	old := c.byID[config.Primary().Node]
	hung := c.byID[config.Secondaries()[slices.IndexFunc(config.Secondaries(), func(m shard.Member) bool { return c.byID[m.Node].Region == old.Region })].Node]
	hung.disk.syncTime = time.Hour
	old.kill()
	resumed := c.await(writableWithin, lookEvery, func() bool {
		return !slices.ContainsFunc(c.truths, func(t *truth) bool { return t.head.point.Epoch == config.Epoch })
	})
	if !resumed || c.err != nil || hung.process.core.Counts().Takeovers > 0 {
		t.Errorf("resumed: %t, with %d takeovers by %s: %v", resumed, hung.process.core.Counts().Takeovers, hung.ID, c.err)
	}
}

// The hung one keeps its seat at first, since the other two are in one region.
func TestASuccessorDoesNotTimeItsPredecessorsHangAgain(t *testing.T) {
	tell(t, `
		cluster nodes=6 regions=3
		load 50ms
		fsync b 1h
		kill a
		within 3s primary=c
		within 1200ms b.member=no size=3 writable=yes
	`)
}
