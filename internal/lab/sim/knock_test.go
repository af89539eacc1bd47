package sim

import "testing"

func TestAFollowerFindsOutThatItCanSendOnlyPings(t *testing.T) {
	tell(t, `
		cluster nodes=4
		try-lanes
		advance 2s
		hold-live f1 *
		within 6s f1.held=yes
		during 10s f1.held=yes f1.serving=yes a,b,c.held=no epoch=1
		mend
		within 2s f1.held=no
	`)
}

func TestNoOtherFaultPassesForHeldLanes(t *testing.T) {
	for name, fault := range map[string]string{
		"none":                    "",
		"it is cut off":           "isolate f1",
		"its lanes are only slow": "delay f1 * 500ms",
		"the others die":          "crash a b c",
		"one peer reads no lane":  "hold-live * a",
		"another one reads none":  "hold-live * c",
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, "cluster nodes=4 \n try-lanes \n advance 2s \n"+fault+"\n during 12s f1.held=no")
		})
	}
}
