package sim

import (
	"strings"
	"testing"
)

func TestTwoSlowDisksDoNotExcuseEachOther(t *testing.T) {
	for name, story := range map[string]string{
		"both secondaries": "cluster nodes=6 \n load 20ms \n fsync b,c 200ms \n within 6s b,c.member=no size=3",
		"with the primary": "cluster nodes=6 \n load 20ms \n fsync a,b 200ms \n within 8s a,b.member=no size=3",
		"a whole region":   "cluster nodes=9 regions=3 \n load 20ms \n fsync a,b 400ms \n within 10s a,b.member=no size=3 \n advance 2s",
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, story+`
				advance 500ms
				mark
				advance 2s
				expect gap<50ms
			`)
		})
	}
}

func TestSecondariesAreNotSlowForThePrimarysOwnLink(t *testing.T) {
	tell(t, `
		cluster nodes=6
		load 20ms
		advance 1s
		delay a * 250ms
		during 10s b,c.member=yes
	`)
}

func TestOneQuickDiskAmongSlowOnesChangesNothing(t *testing.T) {
	for _, slow := range []string{"a,b", "b,c"} {
		for _, fsync := range []string{"300ms", "1100ms"} {
			t.Run(slow+" "+fsync, func(t *testing.T) {
				tell(t, `
					cluster nodes=6
					load 100ms
					fsync `+slow+`,f1,f2,f3 `+fsync+`
					during 30s members=a,b,c
				`)
			})
		}
	}
}

func TestTrialsFindTheQuickFollowers(t *testing.T) {
	tell(t, `
		cluster nodes=7 shards=3
		load 20ms
		advance 1s
		fsync b,c,f1,f2 800ms
		within 20s f3,f4.member=yes size=3
		advance 2s
		mark
		advance 2s
		expect gap<50ms
	`)
}

func TestTwoVerySlowDisksAreReplacedToo(t *testing.T) {
	tell(t, `
		cluster nodes=6
		load 100ms
		fsync b,c 900ms
		within 15s b,c.member=no size=3
	`)
}

func TestAVerySlowRegionIsLeftToo(t *testing.T) {
	tell(t, `
		cluster nodes=9 regions=3
		load 20ms
		fsync a,b 800ms
		within 10s a,b.member=no size=3
	`)
}

func TestAFollowerThatFailedATrialStillTakesASeatThatIsGivenUp(t *testing.T) {
	tell(t, `
		cluster nodes=6
		load 50ms
		fsync b,c,f1,f2,f3 150ms
		advance 21s
		leave b
		within 1800ms b.member=no size=3
	`)
}

func TestASlowSecondaryLeavesBesideDisksThatAreOftenSlow(t *testing.T) {
	hiccups := strings.Repeat("fsync a,b 200ms exactly \n advance 1700ms \n fsync a,b 1ms \n advance 500ms \n", 5)
	tell(t, `
		cluster
		load 20ms
		fsync c 200ms exactly
	`+hiccups+"expect c.member=no")
}

// Overload slows every disk, and spares each of them now and then.
func TestDisksThatAreSlowestInTurnAllStay(t *testing.T) {
	var turns string
	for _, spared := range []string{"a,b", "a,c", "b,c"} {
		turns += "fsync * 200ms exactly \n advance 1700ms \n fsync " + spared + " 1ms \n advance 500ms \n"
	}
	tell(t, "cluster \n load 20ms \n"+strings.Repeat(turns, 4)+"expect epoch=1")
}
