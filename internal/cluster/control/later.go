package control

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/placement"
)

// laterKey is put with every layout, and holds its version and its placement.Later. Nothing can keep
// an earlier release from storing a layout, so the next writer of this one puts back what it dropped.
const laterKey = keyPrefix + "later"

func putLater(l *placement.Layout) clientv3.Op {
	return clientv3.OpPut(laterKey, stamp(l.Version)+marshal(l.Later()))
}

// laterOf returns the fields that the stored layout l should have. A writer that knows them
// also puts a digest, so the digest's version is the last in which they can be trusted.
func (c *Client) laterOf(ctx context.Context, l *placement.Layout) (placement.Later, error) {
	_, reply, err := c.small(ctx, clientv3.OpTxn(stampIs(layoutKey, l.Version), []clientv3.Op{clientv3.OpGet(digestKey), clientv3.OpGet(laterKey)}, nil))
	if err != nil {
		return placement.Later{}, err
	}
	found := reply.Responses[0].GetResponseTxn()
	if !found.GetSucceeded() {
		return placement.Later{}, errOvertaken
	}
	digest, kept := string(valueOf(found.Responses[0])), string(valueOf(found.Responses[1]))
	later, trusted := l.Later(), digest[:min(stampBytes, len(digest))]
	switch fields, same := strings.CutPrefix(kept, trusted); {
	case trusted == stamp(l.Version) && !same:
		err = c.swap(ctx, stampIs(layoutKey, l.Version), putLater(l))
	case trusted != "" && same && json.Unmarshal([]byte(fields), &later) != nil:
		err = fmt.Errorf("%s: %w", laterKey, errBadValue)
	}
	return later, err
}
