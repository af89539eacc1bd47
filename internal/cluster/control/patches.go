package control

import (
	"encoding/json"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// etcd keeps its last 5,000 transactions in memory, and moves make four layouts a second. So
// the planner stores a large layout only now and then, as a base, and patches in between.

const (
	// baseKey holds the digest of a layout, and that layout. It sorts directly after layoutKey.
	baseKey      = layoutKey + "/base"
	afterBaseKey = baseKey + "\x00"
	// largeLayout is the stored size from which patches are worth it, and the most that one may have.
	largeLayout = 8 << 10
	digestBytes = stampBytes + 16
)

// patch is what layoutKey holds in place of a layout.
type patch struct {
	shard.Levels                   // An older program takes it for a layout, and these refuse that program.
	SinceBase    *placement.Change `json:"since_base"`
}

// getLayout finds what storedLayout needs.
func getLayout() clientv3.Op { return clientv3.OpGet(layoutKey, clientv3.WithRange(afterBaseKey)) }

// storedLayout returns nil if getLayout has found none.
func storedLayout(found []*mvccpb.KeyValue) (*placement.Layout, error) {
	switch len(found) {
	case 0:
		return nil, nil
	case 1:
		return decodeLayout(found[0].Value)
	}
	var p patch
	text, err := unpack(found[0].Value)
	if err != nil || json.Unmarshal(text, &p) != nil || p.SinceBase == nil || len(found[1].Value) < digestBytes {
		return nil, fmt.Errorf("the layout's patch: %w", errBadValue)
	}
	base, err := decodeLayout(found[1].Value[digestBytes:])
	if err != nil {
		return nil, err
	}
	return base.Apply(*p.SinceBase)
}

// patcher remembers the base that it last offered to the store. Drop it after a failure.
type patcher struct {
	base   *placement.Layout
	digest string
}

// put is putLayout, with the conditions that its operations need.
func (p *patcher) put(old, next *placement.Layout) ([]clientv3.Cmp, []clientv3.Op) {
	if value, fits := p.patchTo(next); fits {
		return []clientv3.Cmp{clientv3.Compare(clientv3.Value(baseKey), ">", p.digest), clientv3.Compare(clientv3.Value(baseKey), "<", p.digest+"\xff")},
			append(announceLayout(old, next), clientv3.OpPut(layoutKey, value))
	}
	whole := encodeLayout(next)
	if len(whole) < largeLayout {
		p.base = nil
		return nil, putLayout(old, next)
	}
	p.base, p.digest = next, digestOf(next)
	value, _ := p.patchTo(next)
	return nil, append(announceLayout(old, next), clientv3.OpPut(layoutKey, value), clientv3.OpPut(baseKey, p.digest+whole))
}

func (p *patcher) patchTo(next *placement.Layout) (value string, fits bool) {
	if p.base == nil || p.base.Levels != next.Levels {
		return "", false
	}
	value = pack(next, marshal(patch{Levels: next.Levels, SinceBase: new(placement.Diff(p.base, next))}))
	return value, len(value) < largeLayout
}
