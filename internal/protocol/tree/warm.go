package tree

import "github.com/cascade-kv/cascade/internal/sys/prefetch"

// Warm is a hint that the branch is about to be used.
func (b *Branch) Warm() {
	prefetch.Object(b.parent)
	prefetch.Slice(b.children)
}

// WarmChildren is the hint that comes after Warm.
func (b *Branch) WarmChildren() {
	for _, ch := range b.children {
		prefetch.Object(ch)
	}
}

// WarmStandby fetches what the standby's word of its progress needs. It reads nothing.
func (b *Branch) WarmStandby() {
	if b == nil { // The compiler's own check would be a load, and wait for the memory.
		return
	}
	prefetch.Object(&b.host)
	prefetch.Object(&b.delivered)
	prefetch.Object(&b.standby)
}
