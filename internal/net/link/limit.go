package link

import "github.com/cascade-kv/cascade/internal/sys/machine"

// ClientLimit returns the limit for each of a server's client ports, given its flag or zero. The
// default leaves the log, the state and the peers their share of the process's file descriptors.
func ClientLimit(given int) int {
	if given > 0 {
		return given
	}
	return min(DefaultMaxClients, machine.OpenFiles()/8)
}
