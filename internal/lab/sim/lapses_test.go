package sim

import (
	"strings"
	"testing"
)

func TestT8AParentThatIsOnTimeBetweenItsLapsesIsKept(t *testing.T) {
	tell(t, `
		cluster nodes=8 shards=4
		load 2ms 1000
		`+strings.Repeat(`
		hold-live f1 f3
		advance 70ms
		mend
		advance 80ms
		`, 20)+`
		expect moved=none
	`)
}

func TestT8ASilenceOfTheParentMovesNobodyWhileTheShardIsStalled(t *testing.T) {
	tell(t, `
		cluster nodes=8
		load 10ms
		store down
		pause a
		advance 1500ms
		pause f1
		advance 800ms
		resume f1
		advance 1s
		expect moved=none
	`)
}

func TestAStuckLiveLaneLeavesNoFollowerWithoutAProof(t *testing.T) {
	tell(t, `
		cluster nodes=5 regions=5
		load 100ms
		advance 2s
		hold-live * a
		during 12s f1,f2.serving=yes
	`)
}

func TestAStuckLiveLaneLeavesNoFarFollowerWithoutAProof(t *testing.T) {
	tell(t, `
		cluster nodes=5 regions=5
		delay b,c f1,f2 100ms
		load 100ms
		advance 2s
		hold-live * a
		during 12s f1,f2.serving=yes
	`)
}

func TestABusySecondarysStuckLiveLaneLeavesNoFollowerWithoutAProof(t *testing.T) {
	tell(t, `
		cluster nodes=5 regions=3
		load 100ms
		starve a,b 300ms
		during 5s f1,f2.serving=yes
		hold-live * b
		during 12s f1,f2.serving=yes
	`)
}

const busyPrimarysLanesStick = `
	cluster nodes=5 regions=3
	load 100ms
	starve a 200ms
	during 5s f1,f2.serving=yes
	hold-live a *
`

func TestABusyPrimarysStuckLiveLanesGetNoGrace(t *testing.T) {
	tell(t, busyPrimarysLanesStick+"within 4900ms primary!=a")
}

func TestABusyPrimarysStuckLiveLanesLeaveNoFollowerWithoutAProof(t *testing.T) {
	const story = busyPrimarysLanesStick + "during 8s f1,f2.serving=yes"
	tell(t, story)
	for _, seed := range []Seed{12, 77, 78, 95} { // Under these, the successor recruited the primary that it had deposed.
		if err := Play(story, seed, traceOutput(t)); err != nil {
			t.Error(err)
		}
	}
}

// Its pings say that it is busy, so both it and its successor could wait out a grace.
func TestABusyPrimaryThatHearsOnlyPingsIsReplacedWithoutAGrace(t *testing.T) {
	tell(t, `
		cluster nodes=5 regions=3
		load 100ms
		starve a 200ms
		during 5s epoch=1
		hold-live * a
		within 5s primary!=a
		within 3s a.member=no writable=yes
	`)
}

// Its successor was a secondary, and so has had many answers to pings from it, and no acknowledgement.
func TestABusyPrimaryThatYieldsKeepsItsGraceWhileItsPingsWaitToo(t *testing.T) {
	tell(t, `
		cluster nodes=5 regions=3
		load 100ms
		starve * 300ms
		during 5s epoch=1
		hold-live * a
		within 6s primary!=a
		drop a b,c Pong          # it gets to its pings last
		during 3s a.member=yes
		heal * a
		heal a b,c
		during 5s a.member=yes
		expect writable=yes
	`)
}
