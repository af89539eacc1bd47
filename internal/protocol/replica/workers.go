package replica

import "github.com/cascade-kv/cascade/internal/shard"

// Work is the evaluation of a write that is too long for a step, or needs the disk.
type Work struct {
	Shard shard.ID
	// Long work may keep a processor busy for as long as a write's budget allows. Other work only waits for the disk.
	Long bool
	// Keys are rows that are worth reading side by side before Run.
	Keys [][]byte
	// Run is called once, outside any step. Of the World it only reads the State's Rows.
	Run func()
	// Done follows it, in a later step.
	Done func()
}

// Workers do the work of writes beside a node's steps. Unlike Jobs, someone waits for each.
type Workers interface {
	// StartWork does not block, and does not call back. Long work takes turns, and holds up no other.
	StartWork(Work)
}
