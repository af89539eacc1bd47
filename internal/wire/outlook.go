package wire

// Outlook is a forwarder's word on whether another way to a shard's primary could do better.
type Outlook uint8

// The outlooks, from best to worst. A gateway is Stalled if it finds no way to the shard, and CutOff if it hears no node.
const (
	NoOutlook Outlook = iota
	Reached           // It delivers to the primary, or hears every member of a shard that nobody leads.
	Stalled           // It delivers nothing, and no other follower is known to fare better.
	CutOff            // The primary leads and does not answer it, or it hears too few nodes to tell.
)
