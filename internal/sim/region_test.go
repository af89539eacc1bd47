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
