//go:build !linux

package devcluster

import "syscall"

// childAttributes leaves a child in its parent's process group. This system
// cannot tie a child's life to its parent's, so the group is the way to end both.
func childAttributes() *syscall.SysProcAttr { return nil }

// stands cannot look at threads here.
func stands(int) bool { return true }
