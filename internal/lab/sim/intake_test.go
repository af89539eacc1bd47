package sim

import "testing"

// The region has three of nine followers, and its link takes two thirds of the load.
func TestARegionThatFallsBehindLimitsTheIntake(t *testing.T) {
	tell(t, `
		cluster nodes=12 regions=4 shards=4
		inlet eu-central 1
		during 5s limited=no
		load 40ms 16000
		within 2s limited=yes
	`)
}

func TestOneFollowerThatFallsBehindLimitsNothing(t *testing.T) {
	tell(t, `
		cluster nodes=12 regions=4 shards=4
		advance 5s
		load 40ms 700
		starve f9 900ms
		during 8s limited=no
	`)
}
