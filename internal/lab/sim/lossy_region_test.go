package sim

import (
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// About one seed in a hundred had a longer gap, and these were among them.
func TestP5HoldsWhenARegionLosesHalfOfItsPackets(t *testing.T) {
	t.Parallel()
	for _, seed := range []Seed{141, 184, 704} {
		err := Play(`
			cluster nodes=9 regions=3
			load 200ms
			advance 1s
			mark
			lose us-east us-west,eu-west 50
			advance 20s
			expect gap<10s
		`, seed, traceOutput(t))
		if err != nil {
			t.Error(err)
		}
	}
}

func TestS7AShardLeavesARegionThatLosesPackets(t *testing.T) {
	tell(t, `
		cluster nodes=9 regions=3
		load 200ms
		lose us-east us-west,eu-west 50
		within 20s us-east.member=no writable=yes
		advance 1s
		mark
		during 10s us-east.member=no
		expect gap<1s
	`)
}

// lossyFarRegion begins a story in which the far secondary's region loses a share of what it sends.
func lossyFarRegion(percent string) string {
	return `
		cluster nodes=9 regions=3
		load 200ms
		lose us-west us-east,eu-west ` + percent + "\n"
}

const primaryStays = "during 20s primary=a"

// deposingSeeds are those of the first 4,200 under which the primary does not stay at a loss of 50%.
var deposingSeeds = []Seed{39, 691, 1490, 1900, 1921, 2749, 2828, 3721}

func TestS7AShardDoesNotMoveIntoARegionThatLosesPackets(t *testing.T) {
	t.Run("15", func(t *testing.T) { tell(t, lossyFarRegion("15")+primaryStays) })
	t.Run("50", func(t *testing.T) {
		t.Parallel()
		for seed := range seeds {
			if slices.Contains(deposingSeeds, seed) {
				continue // The next test plays it.
			}
			if err := Play(lossyFarRegion("50")+primaryStays, seed, traceOutput(t)); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestS7ARegionThatLosesPacketsDeposesNoPrimaryElsewhere(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "lossy-far-region-deposes-the-primary", `: primary is [bc]\n`)
	for _, seed := range deposingSeeds {
		if err := Play(lossyFarRegion("50")+primaryStays, seed, traceOutput(t)); err != nil {
			bug.Error(err)
		}
		err := Play(lossyFarRegion("50")+`
			advance 40s
			expect gap<10s us-west.member=no writable=yes
		`, seed, traceOutput(t))
		if err != nil {
			t.Error(err)
		}
	}
}

// Under this seed the far secondary took the shard into its region, and handed it to a neighbour there.
func TestP5HoldsWhenTheFarSecondarysRegionLosesPacketsBothWays(t *testing.T) {
	t.Parallel()
	err := Play(`
		cluster nodes=9 regions=3
		load 200ms
		lose us-west us-east,eu-west 50
		lose us-east,eu-west us-west 50
		advance 20s
		expect gap<10s took-over=none
	`, 47, traceOutput(t))
	if err != nil {
		t.Error(err)
	}
}

func TestP5HoldsWhenOneOfTwoRegionsLosesHalfOfItsPackets(t *testing.T) {
	tellOfBug(t, "lossy-region-with-nowhere-to-go", `
		cluster nodes=6 regions=2
		load 200ms
		advance 1s
		mark
		lose us-east us-west 50
		lose us-west us-east 50
	`, `
		advance 40s
		expect gap<10s
	`, `
		advance 40s
		lose us-east us-west 0
		lose us-west us-east 0
		within 60s writable=yes
	`)
}
