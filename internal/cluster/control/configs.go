package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// maxTxnShards keeps within etcd's default of 128 operations, which nested
	// transactions share with their parent: a swap needs four beside its
	// siblings. So a group's shards usually change in one transaction.
	maxTxnShards = 120
	// maxTxnsInFlight bounds the transactions that one call has open.
	maxTxnsInFlight = 8
)

// await is commit for a swap, and for the read before it. A slow store carries it out all the same, and each
// repeat would only make it slower, so the answer is worth waiting for.
func (p *pool) await(ctx context.Context, t txn) (*clientv3.TxnResponse, error) {
	return p.race(ctx, t, swapTimeout, hedgeDelay)
}

// awaitIfFew is for a read that a recovery waits for. It stays open through the election that follows a loss of power,
// unless it is one of a whole fleet's.
func (p *pool) awaitIfFew(ctx context.Context, t txn) (*clientv3.TxnResponse, error) {
	if p.mayAwait() {
		return p.await(ctx, t)
	}
	return p.queue(ctx, t)
}

func (p *pool) mayAwait() bool { return !p.frugal.Load() && p.strain.Load() == 0 }

// ReadConfigs returns the configs that the store answers with, in order. A shard that has
// none gets a config with epoch zero.
func (c *Client) ReadConfigs(ctx context.Context, ids []shard.ID) ([]shard.Config, error) {
	records, err := c.readRecords(ctx, ids)
	return mapRecords(records, func(r record) shard.Config { return r.stored().Config }), err
}

// LastConfigs is ReadConfigs for those who adopt nothing. It gives a hidden config in place of the replaced one.
func (c *Client) LastConfigs(ctx context.Context, ids []shard.ID) ([]shard.Config, error) {
	records, err := c.readRecords(ctx, ids)
	return mapRecords(records, func(r record) shard.Config { return r.config }), err
}

// ReadStored is ReadConfigs with the hidden configs too.
func (c *Client) ReadStored(ctx context.Context, ids []shard.ID) ([]shard.Stored, error) {
	records, err := c.readRecords(ctx, ids)
	return mapRecords(records, record.stored), err
}

func mapRecords[T shard.Config | shard.Stored](records []record, part func(record) T) (parts []T) {
	for _, r := range records {
		parts = append(parts, part(r))
	}
	return parts
}

// readRecords reads again if it finds a tentative config in an outside etcd, whose restart may not be recorded yet.
func (c *Client) readRecords(ctx context.Context, ids []shard.ID) ([]record, error) {
	records, err := c.readRecordsOnce(ctx, ids)
	if !slices.ContainsFunc(records, func(r record) bool { return r.replaced != nil }) || !c.pool.mayBeOutside() {
		return records, err
	}
	if ctx, err = c.pool.beforeSwap(ctx); err != nil {
		return nil, err
	}
	return c.readRecordsOnce(ctx, ids)
}

func (c *Client) readRecordsOnce(ctx context.Context, ids []shard.ID) ([]record, error) {
	values, err := c.readConfigValues(ctx, ids)
	if err != nil {
		return nil, err
	}
	records := make([]record, len(ids))
	for i, id := range ids {
		if records[i], err = recordIn(id, values[id].value, values[id].after); err != nil {
			return nil, err
		}
	}
	return records, nil
}

func (c *Client) readConfigValues(ctx context.Context, ids []shard.ID) (map[shard.ID]shardValue, error) {
	if c.pool.mayAwait() {
		values, err := c.readShards(ctx, c.pool.await, configPrefix, ids)
		if errors.Is(err, context.DeadlineExceeded) {
			c.pool.strain.Store(maxStrain)
		}
		return values, err
	}
	if len(ids) < largeRead || c.pool.strain.Load() == 0 {
		return c.readShards(ctx, c.pool.queue, configPrefix, ids)
	}
	// The last call timed out, perhaps in a readQueue. This one goes as in bulk, and so keeps its place there.
	if _, err := c.guard(ctx, c.pool.queue); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	return c.readShards(ctx, c.pool.proven().commit, configPrefix, ids)
}

// SwapPatience is SwapRepeat, or longer while the store answers slowly.
func (c *Client) SwapPatience() time.Duration { return max(SwapRepeat, c.pool.queueing()) }

// Swap replaces a config with the next one (S1).
type Swap = shard.Swap

// SwapConfigs makes each swap that is from the config which the store answers with, unless
// the store has restarted since last (S10). It returns, in order, what the store answered with
// afterwards, whether the swap won or lost. After an error, any of the swaps may have
// landed or may yet land (S6).
func (c *Client) SwapConfigs(ctx context.Context, last Restart, swaps []Swap) ([]shard.Config, error) {
	if len(swaps) == 0 {
		return nil, nil
	}
	ctx, err := c.pool.beforeSwap(ctx)
	if err != nil {
		return nil, err
	}
	since := datedRestart{Restart: last} // With the wrong revision, a swap takes the second try.
	if seen := c.restartSeen.Load(); seen != nil && seen.Restart == last {
		since = *seen
	}
	puts := make([]configPut, len(swaps))
	for i, swap := range swaps {
		puts[i] = swapPut(swap, since, append(holds(swap.From, since.revision), since.last()...))
	}
	records, err := c.putRecords(ctx, puts)
	if err == nil {
		err = c.retrySwaps(ctx, last, swaps, records)
	}
	if err != nil {
		return nil, err
	}
	stored := mapRecords(records, func(r record) shard.Config { return r.stored().Config })
	for i, config := range stored {
		if config.Epoch == swaps[i].From.Epoch {
			signal(c.missedRestart)
		}
	}
	return stored, nil
}

// retrySwaps repeats those that have lost although the store answers with their configs, as when it hides
// a later one. It updates the records that they have found.
func (c *Client) retrySwaps(ctx context.Context, last Restart, swaps []Swap, records []record) error {
	var puts []configPut
	var places []int
	for i, r := range records {
		stored := r.stored()
		mayReplace := r.config.Epoch != 0 && (swaps[i].Tentative || !stored.Hides())
		if mayReplace && r.read.Restart == last && same(stored.Config, swaps[i].From) {
			puts, places = append(puts, swapPut(swaps[i], r.read, r.unchanged())), append(places, i)
		}
	}
	again, err := c.putRecords(ctx, puts)
	for i, r := range again {
		records[places[i]] = r
	}
	return err
}

func swapPut(swap Swap, since datedRestart, when []clientv3.Cmp) configPut {
	put := configPut{config: swap.Next, witnesses: swap.Witnesses, when: when, since: since}
	if !swap.Tentative {
		return put
	}
	put.replaced = &replaced{Config: swap.From, Witnesses: swap.FromWitnesses}
	if from := swap.FromWitnesses; from != nil && len(from.Nodes) > 0 && shard.DigestOf(from.Nodes) == shard.DigestOf(swap.Witnesses) {
		put.replaced.SameWitnesses, put.replaced.Witnesses = true, nil
	}
	return put
}

// Override is an operator's replacement of a config, which may skip epochs (S9).
type Override struct {
	Stored shard.Epoch // The epoch that the operator was shown.
	Next   shard.Config
}

// OverrideConfigs is SwapConfigs for an operator who accepts a loss.
func (c *Client) OverrideConfigs(ctx context.Context, overrides []Override) ([]shard.Config, error) {
	layout, err := c.Layout(ctx)
	if err != nil {
		return nil, err
	}
	puts := make([]configPut, len(overrides))
	for i, o := range overrides {
		if o.Next.Epoch <= o.Stored {
			return nil, fmt.Errorf("shard %d: epoch %d does not follow %d", o.Next.Shard, o.Next.Epoch, o.Stored)
		}
		puts[i] = configPut{config: o.Next, witnesses: holdersIn(layout, o.Next.Shard), when: stampIs(configKey(o.Next.Shard), o.Stored)}
	}
	return c.putConfigs(ctx, puts)
}

// configPut is a config to store, with its witnesses.
type configPut struct {
	config    shard.Config
	witnesses []shard.NodeID
	when      []clientv3.Cmp
	replaced  *replaced // Set if the config is tentative.
	since     datedRestart
}

func (p configPut) value() string {
	if p.replaced == nil {
		return encodeConfig(p.config)
	}
	return encodeTentative(p.config, *p.replaced, p.since)
}

// firstPuts returns puts that take effect only for shards without a config, and under these conditions.
func firstPuts(configs []shard.Config, layout *placement.Layout, when ...clientv3.Cmp) []configPut {
	puts := make([]configPut, len(configs))
	for i, config := range configs {
		puts[i] = configPut{config: config, witnesses: holdersIn(layout, config.Shard), when: append([]clientv3.Cmp{missing(configKey(config.Shard))}, when...)}
	}
	return puts
}

// putConfigs stores each config under its own condition, and returns what the store then held.
func (c *Client) putConfigs(ctx context.Context, puts []configPut) ([]shard.Config, error) {
	records, err := c.putRecords(ctx, puts)
	return mapRecords(records, func(r record) shard.Config { return r.config }), err
}

func (c *Client) putRecords(ctx context.Context, puts []configPut) ([]record, error) {
	ids := make([]shard.ID, len(puts))
	for i, put := range puts {
		config := put.config
		if config.Epoch == 0 || len(config.Members) < shard.MinSet {
			return nil, fmt.Errorf("shard %d: a config needs an epoch and at least %d members", config.Shard, shard.MinSet)
		}
		ids[i] = config.Shard
	}
	records := make([]record, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxTxnsInFlight)
	for done := 0; done < len(ids); {
		from, to := done, done+batchSize(ids[done:])
		done = to
		group.Go(func() error {
			reply, err := c.guard(ctx, c.pool.await, append(opsOf(puts[from:to]), clientv3.OpGet(restartKey), clientv3.OpPut(swapsKey, ""))...)
			if err != nil {
				return err
			}
			read := c.noteRestart(entryOf(reply.Responses[to-from]))
			for i := from; i < to && err == nil; i++ {
				records[i], err = puts[i].outcome(reply.Responses[i-from], read)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return records, nil
}

func opsOf(puts []configPut) (ops []clientv3.Op) {
	var witnesses witnessEncoder
	for _, put := range puts {
		key := configKey(put.config.Shard)
		then := []clientv3.Op{clientv3.OpPut(key, put.value()), witnesses.put(put.config, put.witnesses)}
		ops = append(ops, clientv3.OpTxn(put.when, then, []clientv3.Op{clientv3.OpGet(key)}))
	}
	return ops
}

// batchSize returns how many of the first ids fit one transaction. etcd refuses
// one that might put a key twice.
func batchSize(ids []shard.ID) int {
	seen := make(map[shard.ID]bool)
	for _, id := range ids {
		if seen[id] || len(seen) == maxTxnShards {
			break
		}
		seen[id] = true
	}
	return len(seen)
}

// outcome returns what the store held after the put's transaction.
func (p configPut) outcome(op *etcdserverpb.ResponseOp, read datedRestart) (record, error) {
	if op.GetResponseTxn().GetSucceeded() {
		p.config.Members = slices.Clone(p.config.Members)
		return record{config: p.config, read: read}, nil
	}
	return recordIn(p.config.Shard, valueOf(lastOf(op)), read)
}

// lastOf returns the answer to a transaction's last op, or op itself if it is none.
func lastOf(op *etcdserverpb.ResponseOp) *etcdserverpb.ResponseOp {
	if nested := op.GetResponseTxn().GetResponses(); len(nested) > 0 {
		return nested[len(nested)-1]
	}
	return op
}
