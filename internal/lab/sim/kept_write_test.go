package sim

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

func TestAKeptWriteNeverHasTheVersionOfALostOne(t *testing.T) {
	const setUp = `
		cluster
		isolate a
		put other=v a            => pending
		put k=kept a             => pending
		crash a
		within 3s primary=b writable=yes
		put k=lost               => confirmed
		version b k              => 3
		wipe b c f1 f2
		mend
		start *
		advance 3s
		rescue                   => promoted
		within 5s writable=yes
		get a k 0s               => kept
	`
	bug := knownbug.Always(t, "kept-write-has-a-lost-ones-version", `the result is "3"`)
	tell(t, setUp)
	playSeeds(bug, setUp+"version a k => !3")
}

// To a, this is the same run. Here its successor has kept the write, and a client has read its version.
func TestAKeptWriteThatWasConfirmedKeepsItsVersion(t *testing.T) {
	tell(t, `
		cluster
		cut-store a
		mute * a
		put other=v a            => pending
		put k=kept a             => pending
		crash a
		within 3s primary=b writable=yes
		version b k              => 3
		wipe b c f1 f2
		mend
		start *
		advance 3s
		rescue                   => promoted
		within 5s writable=yes
		get a k 0s               => kept
		version a k              => 3
	`)
}
