package control

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A swap stores its config as tentative, and its primary settles it later. A store that has restarted in
// between hides it, and answers with the config that it replaced, until a node reveals it (S20).
// journal/tentative-configs.md has the argument.
//
// A settled config is stored as encodeConfig gives it. A tentative one, which needs shard.Level5, goes on:
//
//	"\n" stamp(MaxInt64 - revision of the last restart before it) json(replaced)
//
// etcd has no "or", but it compares values as bytes. The stamp falls with each restart,
// so one range holds a config that is settled or is from after the last restart.

const tentativeMark = "\n"

// assentPrefix has, by shard and node, the last Restart after which the node knew of no rival to a hidden config.
// Its shard.Assent follows.
const assentPrefix = keyPrefix + "assents/"

// replaced is the config that a tentative one took the place of.
type replaced struct {
	Config        shard.Config     `json:"config"`
	SameWitnesses bool             `json:"same_witnesses,omitempty"` // They are those of the tentative config.
	Witnesses     *shard.Witnesses `json:"witnesses,omitempty"`      // Otherwise, if the proposer knew them.
}

// datedRestart is the last Restart, and the revision that recorded it.
type datedRestart struct {
	Restart
	revision int64
}

// noteRestart keeps the revision of a restart that was read, for the next swap.
func (c *Client) noteRestart(kv *mvccpb.KeyValue) datedRestart {
	r := datedRestart{Restart(kv.GetValue()), kv.GetModRevision()}
	c.restartSeen.Store(&r)
	return r
}

// last holds until the next restart, and only if the revision is right.
func (r datedRestart) last() []clientv3.Cmp {
	return []clientv3.Cmp{r.latest(), clientv3.Compare(clientv3.ModRevision(restartKey), "=", r.revision)}
}

func restartStamp(revision int64) string {
	return tentativeMark + stamp(uint64(math.MaxInt64-revision))
}

// record is the value of a config's key.
type record struct {
	value    string
	config   shard.Config
	replaced *replaced // Nil once it is settled.
	since    int64     // The revision of the last restart before it was stored or revealed.
	read     datedRestart
}

// recordIn decodes a value that may be missing, and that was read after a restart.
func recordIn(id shard.ID, value []byte, read datedRestart) (record, error) {
	r := record{value: string(value), config: shard.Config{Shard: id}, read: read}
	if value == nil {
		return r, nil
	}
	config, rest, tentative := bytes.Cut(value, []byte(tentativeMark))
	var err error
	if r.config, err = decodeConfig(id, config); err != nil || !tentative {
		return r, err
	}
	falling, err := strconv.ParseInt(string(rest[:min(len(rest), stampBytes)]), 10, 64)
	if err != nil || len(rest) < stampBytes || json.Unmarshal(rest[stampBytes:], &r.replaced) != nil || r.replaced == nil {
		return r, fmt.Errorf("config of shard %d: %w", id, errBadValue)
	}
	r.since = math.MaxInt64 - falling
	return r, nil
}

func encodeTentative(config shard.Config, was replaced, since datedRestart) string {
	return encodeConfig(config) + restartStamp(since.revision) + marshal(was)
}

func (r record) stored() shard.Stored {
	if r.replaced != nil && r.read.InQuestion() && r.since < r.read.revision {
		return shard.Stored{Config: r.replaced.Config, Hidden: r.config}
	}
	return shard.Stored{Config: r.config}
}

func (r record) unchanged() []clientv3.Cmp {
	return append(r.read.last(), clientv3.Compare(clientv3.Value(configKey(r.config.Shard)), "=", r.value))
}

// holds is true if the store has a config, settled or tentative since a restart.
// The epoch alone would not do: a store that went back may have given it out again.
func holds(config shard.Config, since int64) []clientv3.Cmp {
	value, settled := clientv3.Value(configKey(config.Shard)), encodeConfig(config)
	justBelow := strings.TrimSuffix(settled, "}") + "|"
	return []clientv3.Cmp{clientv3.Compare(value, ">", justBelow), clientv3.Compare(value, "<", settled+restartStamp(since)+"~")}
}

// Settle ends the tentative state of each config that the store still has. An entry of its epoch must have committed.
func (c *Client) Settle(ctx context.Context, configs []shard.Config) error {
	ops := make([]clientv3.Op, len(configs))
	for i, config := range configs {
		ops[i] = clientv3.OpTxn(holds(config, 0), []clientv3.Op{clientv3.OpPut(configKey(config.Shard), encodeConfig(config))}, nil)
	}
	return c.writeEach(ctx, ops)
}

// writeEach sends as many transactions as the ops need. No two may be on one key.
func (c *Client) writeEach(ctx context.Context, ops []clientv3.Op) error {
	_, err := c.guardInParts(ctx, c.pool.queue, ops)
	return err
}

// Reveal makes the store answer with each of these configs that it hides, until it next restarts.
// The caller must know that no rival had taken effect before the last Restart.
func (c *Client) Reveal(ctx context.Context, last Restart, configs []shard.Config) error {
	records, err := c.readRecords(ctx, shard.IDsOf(configs))
	if err != nil {
		return err
	}
	var ops []clientv3.Op
	for i, r := range records {
		if r.stored().Hides() && r.read.Restart == last && same(r.config, configs[i]) {
			put := clientv3.OpPut(configKey(r.config.Shard), encodeTentative(r.config, *r.replaced, r.read))
			forget := clientv3.OpDelete(assentsKey(r.config.Shard), clientv3.WithPrefix())
			ops = append(ops, clientv3.OpTxn(r.unchanged(), []clientv3.Op{put, forget}, nil))
		}
	}
	return c.writeEach(ctx, ops)
}

func same(a, b shard.Config) bool { return a.Epoch == b.Epoch && !a.Rivals(b) }

func assentsKey(id shard.ID) string { return shardKey(assentPrefix, id) + "/" }

// Assent records that a node knows of no rival to the configs that some shards have had hidden since the
// last Restart. It returns those shards' assents.
func (c *Client) Assent(ctx context.Context, last Restart, node shard.NodeID, own map[shard.ID]shard.Assent) (map[shard.ID]shard.Assents, error) {
	all := map[shard.ID]shard.Assents{}
	for some := range slices.Chunk(slices.Sorted(maps.Keys(own)), maxTxnShards/2) {
		var ops []clientv3.Op
		for _, id := range some {
			put := clientv3.OpPut(assentsKey(id)+string(node), marshal(assent{last, own[id]}))
			ops = append(ops, clientv3.OpTxn([]clientv3.Cmp{last.latest()}, []clientv3.Op{put}, nil), clientv3.OpGet(assentsKey(id), clientv3.WithPrefix()))
		}
		reply, err := c.guard(ctx, c.pool.queue, ops...)
		if err != nil {
			return nil, err
		}
		for i, id := range some {
			all[id] = assentsIn(reply.Responses[2*i+1].GetResponseRange().GetKvs(), id, last)
		}
	}
	return all, nil
}

type assent struct {
	Restart Restart `json:"restart"`
	shard.Assent
}

// assentsIn leaves out what it cannot read. That only keeps a config hidden.
func assentsIn(kvs []*mvccpb.KeyValue, id shard.ID, last Restart) shard.Assents {
	assents := shard.Assents{}
	for _, kv := range kvs {
		var one assent
		if json.Unmarshal(kv.Value, &one) == nil && one.Restart == last {
			assents[shard.NodeID(kv.Key[len(assentsKey(id)):])] = one.Assent
		}
	}
	return assents
}

// ReplacedWitnesses takes what ReadWitnesses has returned for some shards. Where
// that is of a hidden config, it gives the witnesses of the replaced one, if they are known.
func (c *Client) ReplacedWitnesses(ctx context.Context, ids []shard.ID, lists []shard.Witnesses) ([]shard.Witnesses, error) {
	records, err := c.readRecords(ctx, ids)
	if err != nil {
		return nil, err
	}
	lists = slices.Clone(lists)
	for i, r := range records {
		switch {
		case !r.stored().Hides() || r.config.Epoch != lists[i].Epoch:
		case r.replaced.SameWitnesses:
			lists[i].Epoch = r.replaced.Config.Epoch
		case r.replaced.Witnesses != nil:
			lists[i] = *r.replaced.Witnesses
		}
	}
	return lists, nil
}
