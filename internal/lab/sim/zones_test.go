package sim

import "testing"

func TestPlacing(t *testing.T) { runRandom(t, Placing) }

func TestTheLossOfAnyZoneStopsWritesForAtMostTwoSeconds(t *testing.T) {
	for _, fault := range []string{"kill", "crash", "pause"} {
		for _, zone := range []string{"z0", "z1", "z2"} {
			t.Run(fault+" "+zone, func(t *testing.T) {
				tell(t, `
					cluster nodes=18 zones=3 shards=4
					load 20ms
					`+fault+` `+zone+`
					advance 4s
					expect size=3 writable=yes gap<2s
				`)
			})
		}
	}
}
