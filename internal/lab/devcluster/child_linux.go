package devcluster

import "syscall"

// childAttributes gives a child its own process group, so that Ctrl-C reaches
// only its parent, which stops the children in order.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
