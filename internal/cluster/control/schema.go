package control

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// The store's keys. The prefix holds the version of this schema.
const (
	keyPrefix    = "/cascade/v1/"
	clusterKey   = keyPrefix + "cluster" // The cluster id. Written once, with the spec.
	specKey      = keyPrefix + "spec"
	draftKey     = keyPrefix + "draft" // The first layout, until every shard has a config.
	layoutKey    = keyPrefix + "layout"
	nodePrefix   = keyPrefix + "nodes/"
	configPrefix = keyPrefix + "configs/"
)

// maxLayoutBytes bounds a layout after decompression.
const maxLayoutBytes = 64 << 20

var errBadValue = errors.New("the control store holds a value that Cascade did not write")

func configKey(id shard.ID) string { return shardKey(configPrefix, id) }

// registration is what a node says about itself at each start.
type registration struct {
	placement.Node
	Boot shard.BootID `json:"boot,string"`
	// Machine lets the planner find the nodes that share a host under different names.
	Machine shard.MachineID `json:"machine,omitempty"`
	// Supports is its program's newest level, and Levels are its folder's. Release 3b92399 gives neither.
	Supports shard.Level `json:"supports_level,omitempty"`
	shard.Levels
}

// Configs and layouts start with a stamp: their epoch or version, in a fixed
// number of digits. etcd compares values as bytes, so it can test the number
// without understanding the rest.
const stampBytes = 20

func stamp[N ~uint64](n N) string { return fmt.Sprintf("%0*d", stampBytes, n) }

// stampAtLeast is false for a missing key, as every comparison of a value is.
func stampAtLeast[N ~uint64](key string, n N) clientv3.Cmp {
	return clientv3.Compare(clientv3.Value(key), ">", stamp(n))
}

func stampIs[N ~uint64](key string, n N) []clientv3.Cmp {
	return []clientv3.Cmp{stampAtLeast(key, n), clientv3.Compare(clientv3.Value(key), "<", stamp(n+1))}
}

func missing(key string) clientv3.Cmp { return clientv3.Compare(clientv3.CreateRevision(key), "=", 0) }

// marshal encodes a type that JSON can always represent.
func marshal[T shard.Config | registration | placement.Spec | *placement.Layout | placement.Change | patch | replaced | assent](v T) string {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return string(data)
}

func encodeConfig(c shard.Config) string { return stamp(c.Epoch) + marshal(c) }

func decodeConfig(id shard.ID, value []byte) (shard.Config, error) {
	var c shard.Config
	if len(value) < stampBytes || json.Unmarshal(value[stampBytes:], &c) != nil || c.Shard != id {
		return shard.Config{}, fmt.Errorf("config of shard %d: %w", id, errBadValue)
	}
	return c, nil
}

// levelFence begins a stored layout that needs a level. Release 3b92399 would drop what it does not know,
// and store the rest. It takes this field for a flag, and so cannot read the layout at all.
const levelFence = `{"upgraded":"to a higher feature level",`

func encodeLayout(l *placement.Layout) string { return pack(l, marshal(l)) }

// pack compresses the JSON that stands for a layout, behind its stamp.
func pack(l *placement.Layout, text string) string {
	return compress(stamp(l.Version), levelFence+text[len("{"):])
}

func compress(stamp, text string) string {
	out := bytes.NewBufferString(stamp)
	w := gzip.NewWriter(out)
	_, _ = io.WriteString(w, text) // Writing to memory cannot fail.
	_ = w.Close()
	return out.String()
}

func unpack(value []byte) ([]byte, error) {
	r, err := gzip.NewReader(bytes.NewReader(value[min(stampBytes, len(value)):]))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(r, maxLayoutBytes))
}

// decodeLayout refuses a layout that needs a newer program, which may have fields that this one would drop.
func decodeLayout(value []byte) (*placement.Layout, error) {
	var l placement.Layout
	text, err := unpack(value)
	if err == nil {
		err = json.Unmarshal(text, &l)
	}
	if err != nil {
		return nil, fmt.Errorf("layout: %w: %w", errBadValue, err)
	}
	if err := checkNeeds(l.Needs); err != nil {
		return nil, err
	}
	return &l, nil
}
