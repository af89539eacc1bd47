package sim

import "testing"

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

func TestS7AShardDoesNotMoveIntoARegionThatLosesPackets(t *testing.T) {
	for _, percent := range []string{"15", "50"} {
		t.Run(percent, func(t *testing.T) {
			tell(t, `
				cluster nodes=9 regions=3
				load 200ms
				lose us-west us-east,eu-west `+percent+`
				during 20s primary=a
			`)
		})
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
