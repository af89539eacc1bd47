package script

import (
	"fmt"
	"testing"
)

func TestAnOwnerCannotPushOutASmallerOnesSources(t *testing.T) {
	const mostBytes = 100_000
	s := NewSources(mostBytes)
	modest := s.Add("modest", []byte("return 1"))
	for i := range 3000 {
		owner := Owner(fmt.Sprint("greedy", i%7))
		if _, found := s.Find(owner, s.Add(owner, fmt.Appendf(nil, "return %1000d", i))); !found {
			t.Fatalf("source %d was dropped at once", i)
		}
		all := 0
		for _, own := range s.byOwner {
			all += own.bytes()
		}
		if all > mostBytes+2000 {
			t.Fatalf("after source %d, %d bytes are kept", i, all)
		}
	}
	if _, found := s.Find("modest", modest); !found {
		t.Error("the modest owner has lost its source")
	}
}
