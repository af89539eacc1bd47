package link

import "syscall"

// ClientLimit returns the limit for each of a server's client ports, given its flag or zero. The
// default leaves the log, the state and the peers their share of the process's file descriptors.
func ClientLimit(given int) int {
	if given > 0 {
		return given
	}
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return DefaultMaxClients
	}
	return int(min(DefaultMaxClients, files.Cur/8))
}
