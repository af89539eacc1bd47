//go:build !linux

package control

import (
	"net/netip"
	"time"
)

// shutDownSilent needs Linux's TCP_INFO. Elsewhere TCP's keepalive ends a stalled stream.
func shutDownSilent(func(netip.AddrPort) bool, time.Duration) error { return nil }
