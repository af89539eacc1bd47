package shard

// Stop records that a member's run ended in order. It acknowledges nothing afterwards, so a disk
// with this record has all that it ever did, even if that disk was restored from a snapshot (S9).
type Stop struct {
	Boot BootID `json:"boot"`
	Last Point  `json:"last"` // Where its log ended. Files may be restored one by one.
	// The config that the run knew, and the control store's last restart. A store that has restarted since
	// may have gone back with this disk, and forgotten a later config.
	Epoch   Epoch   `json:"epoch"`
	Restart Restart `json:"restart"`
}

// Stops holds the last such run of each shard.
type Stops map[ID]Stop
