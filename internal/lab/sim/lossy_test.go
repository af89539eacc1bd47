package sim

import "testing"

func TestAPrimaryThatLosesPacketsHandsOver(t *testing.T) {
	for _, shape := range []string{"nodes=6", "nodes=9 regions=3", "nodes=3"} {
		t.Run(shape, func(t *testing.T) {
			tell(t, `
				cluster `+shape+`
				load 20ms
				advance 1s
				lose a * 10
				lose * a 10
				within 20s primary!=a
				during 10s primary!=a
			`)
		})
	}
}

func TestASecondaryThatLosesPacketsCostsThePrimaryNothing(t *testing.T) {
	tell(t, `
		cluster nodes=6
		load 20ms
		advance 1s
		lose c * 5
		lose * c 5
		during 15s primary=a
	`)
}

const successorLosesPackets = `
	cluster nodes=6
	load 20ms
	fsync a 200ms
	within 3s primary=b
	lose b * 5
	lose * b 5
	during 20s primary=b
`

func TestASuccessorThatLosesPacketsTooKeepsTheShard(t *testing.T) { tell(t, successorLosesPackets) }

// Under this seed, the pings of both secondaries stall at once, while rounds go on.
func TestS7APrimaryThatStillProvesIsNotSilent(t *testing.T) { replay(t, successorLosesPackets, 97) }

func TestASuccessorThatLosesPacketsHoldsUpNoDrain(t *testing.T) {
	tell(t, `
		cluster nodes=6
		load 20ms
		lose a f1 30
		advance 10s
		drain c f1
		within 5s c.member=no size=3
	`)
}

func TestASuccessorThatThePrimaryCannotReachHoldsUpNoDrain(t *testing.T) {
	tell(t, `
		cluster nodes=6
		load 20ms
		cut a f1
		drain c f1
		within 5s c.member=no size=3
		expect gap<100ms
		mend
		within 70s members=a,b,f1
	`)
}
