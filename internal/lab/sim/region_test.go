package sim

import "testing"

func TestS16ARegionThatCannotWorkLosesTheShard(t *testing.T) {
	for _, region := range []string{"us-east", "us-west"} {
		others := map[string]string{"us-east": "us-west,eu-west", "us-west": "us-east,eu-west"}[region]
		for name, fault := range map[string]string{
			"no large packet in":  "narrow " + others + " " + region,
			"no large packet out": "narrow " + region + " " + others,
			"entries stuck in":    "hold-live * " + region,
			"entries stuck out":   "hold-live " + region + " *",
			"hung disks":          "fsync " + region + " 1h",
		} {
			t.Run(region+" "+name, func(t *testing.T) {
				tell(t, `
					cluster nodes=18 regions=3
					load 50ms 2000
					advance 2s
					`+fault+`
					advance 15s
					expect gap<9s
				`)
			})
		}
	}
}

func TestASlowRegionLosesTheFarSeat(t *testing.T) {
	tell(t, `
		cluster nodes=15 regions=3 shards=4
		load 20ms
		advance 2s
		fsync us-west 300ms
		within 12s us-west.member=no size=3 sets=1
		advance 1s
		mark
		during 10s us-west.member=no sets=1
		expect gap<300ms
	`)
}
