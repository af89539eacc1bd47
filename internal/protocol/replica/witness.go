package replica

import "github.com/cascade-kv/cascade/internal/shard"

// Witness keeps the records by which an old disk or an old control store is found out.
// No method blocks.
type Witness interface {
	// Intent returns the shard's intent that the disk holds (S10).
	Intent(id shard.ID) shard.Intent
	// SaveIntent starts to replace it. The node's owner is told when that is durable.
	SaveIntent(id shard.ID, intent shard.Intent)
	// Intact reports that the disk has lost nothing since it last caught up.
	Intact() bool
	// Forgot reports that the disk may lack intents from after a boot that is verified: they were damaged, or went to another disk.
	Forgot() bool
	// LastStop returns the last run that ended in order as a member of the shard, or zeros.
	LastStop(id shard.ID) shard.Stop
	// Whole reports that the machine has run on since a boot, and remembers that the disk has lost nothing of it.
	Whole(boot shard.BootID) bool
	// FirstBoot returns the node's very first run, if the disk is known to have lost nothing since, or zero.
	FirstBoot() shard.BootID
	// Watermark raises the shard's watermark in the control store to a committed point,
	// unless it is there already (S13). What the store then holds may come back.
	Watermark(id shard.ID, committed shard.Point)
	// ReadWitnesses asks the control store for the witnesses of the config of an epoch.
	// The last that it has stored for the shard may come back.
	ReadWitnesses(id shard.ID, epoch shard.Epoch)
	// Settle tells the control store that an entry of a tentative config's epoch has committed (S20). The owner repeats a failure.
	Settle(config shard.Config)
	// Confirm asks the control store for a Held, after the absence that was found at a time (S19).
	Confirm(id shard.ID, awayAt shard.Instant)
}

// Held is the config that the control store held after an absence.
type Held struct {
	Config shard.Config
	AwayAt shard.Instant
	// InQuestion says that the store has restarted, and that no operator has waived the vouching for this shard.
	InQuestion bool
	Vouches    shard.Vouches
}
