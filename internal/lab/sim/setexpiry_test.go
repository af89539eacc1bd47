package sim

import "testing"

// The second extension finds the first in the log, and the value only in the state. Each copy is compared with the model.
func TestANewLifetimeOverAnUncommittedOneKeepsTheValue(t *testing.T) {
	tell(t, `
		cluster nodes=5
		bulk k      => 1
		mute * a
		extend k    => pending
		extend k    => pending
		heal * *
		settle
		kill a
		within 3s writable=yes
		extend k    => 1
		start a
		settle
	`)
}
