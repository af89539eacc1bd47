package devclustertest

import (
	"net"
	"testing"
)

// The members of a test that is ending may still call the addresses that it took last.
func TestNoTestGetsTheAddressOfAnEarlierOne(t *testing.T) {
	const tests = 400 // More than there are blocks of ports.
	given := map[string]bool{}
	for range tests {
		passed := t.Run("", func(t *testing.T) {
			addr := FreeAddr(t)
			if given[addr] {
				t.Fatalf("%s is given out again", addr)
			}
			given[addr] = true
			l, err := net.Listen("tcp", addr)
			if err != nil {
				t.Fatal(err)
			}
			_ = l.Close()
		})
		if !passed {
			return
		}
	}
}
