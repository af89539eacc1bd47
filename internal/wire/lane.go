package wire

// Lane separates a link's traffic, so that one kind never queues behind another.
// Frames keep their order within a lane, and not across lanes.
type Lane uint8

// The lanes.
const (
	Control Lane = iota // Pings and other small messages.
	Live                // Appends, acknowledgements, the live feed and proofs.
	Bulk                // Catch-up.
	Lanes               // The number of lanes.
)

// Knock tries a Live lane.
type Knock struct{}

func (*Knock) walk(*codec) {}

// KnockHeard answers a Knock, on the Control lane.
type KnockHeard struct{}

func (*KnockHeard) walk(*codec) {}
