package shard

// Stop records that a member's run ended in order. It acknowledges nothing afterwards, so a disk
// with this record has all that it ever did, even if that disk was restored from a snapshot (S9).
type Stop struct {
	Boot BootID `json:"boot"`
	Last Point  `json:"last"` // Where its log ended. Files may be restored one by one.
}

// Stops holds the last such run of each shard.
type Stops map[ID]Stop
