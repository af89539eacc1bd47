package node_test

import (
	"context"
	"errors"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/fault"
	"github.com/cascade-kv/cascade/internal/wire"
)

// threeHosts is a cluster of one shard, with a gateway.
type threeHosts struct {
	*devcluster.Cluster
	client                 *cascade.Client
	primary, second, third *devcluster.Node
}

func startThreeHosts(t *testing.T) *threeHosts {
	h := &threeHosts{Cluster: devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, GatewaysPerRegion: 1, Faults: true})}
	h.client = dialUntilEnd(t, h.Addr())
	at, err := h.client.Locate(t.Context(), 0)
	noError(t, err)
	h.primary, h.second, h.third = h.Node(at.Primary), h.Node(at.Secondaries[0]), h.Node(at.Secondaries[1])
	return h
}

func dialUntilEnd(t *testing.T, addr string) *cascade.Client {
	c, err := cascade.Dial(t.Context(), addr, cascade.Options{})
	noError(t, err)
	t.Cleanup(func() { _ = c.Close() })
	return c
}

// keyUse is one way to read a key or look at it. The key holds a number, and no way changes it.
type keyUse func(ctx context.Context, key string) error

// uses returns every way, by name.
func (h *threeHosts) uses(t *testing.T) map[string]keyUse {
	uses := map[string]keyUse{}
	for name, c := range map[string]*cascade.Client{"Go": h.client, "Go on the gateway": dialUntilEnd(t, h.Gateways[0].RESP)} {
		uses[name+": Get"] = func(ctx context.Context, key string) error { return errorOf(c.Get(ctx, key)) }
		uses[name+": Scan"] = func(ctx context.Context, key string) error { return errorOf(c.Scan(ctx, cascade.Range{Prefix: key})) }
		uses[name+": Increment"] = func(ctx context.Context, key string) error { return errorOf(c.Batch(ctx, cascade.IncrementOp(key, 0))) }
	}
	for name, addr := range map[string]string{
		"the primary": h.primary.RESP, "the secondary": h.second.RESP, "the primary's cluster port": h.primary.Addr, "the gateway": h.Gateways[0].RESP,
	} {
		c := redis.NewClient(&redis.Options{Addr: addr, MaxRetries: -1, ReadTimeout: time.Minute, PoolSize: 10})
		t.Cleanup(func() { _ = c.Close() })
		uses[name+": GET"] = func(ctx context.Context, key string) error { return c.Get(ctx, key).Err() }
		uses[name+": INCRBY"] = func(ctx context.Context, key string) error { return c.IncrBy(ctx, key, 0).Err() }
		uses[name+": MULTI"] = func(ctx context.Context, key string) error {
			return errorOf(c.TxPipelined(ctx, func(p redis.Pipeliner) error {
				return errors.Join(p.Get(ctx, key).Err(), p.Set(ctx, key+":seen", "yes", 0).Err())
			}))
		}
	}
	return uses
}

func errorOf[T any](_ T, err error) error { return err }

func namesClocks(err error) bool { return err != nil && strings.Contains(err.Error(), wire.TwoClocks) }

// awaitUse repeats a use of a key until its result is as wanted.
func awaitUse(t *testing.T, name string, use keyUse, key string, wanted func(error) bool) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for err := use(ctx, key); !wanted(err); err = use(ctx, key) {
		if clock.Sleep(ctx, 100*time.Millisecond) != nil {
			t.Errorf("%s of %s still gives %v", name, key, err)
			return
		}
	}
}

func succeeded(err error) bool { return err == nil }

// The secondary's clock is two hours ahead. Neither host can tell that from a pause of two hours.
func TestTwoClocksThatDisagreeNeitherShowNorEndADisputedKey(t *testing.T) {
	t.Parallel()
	const disputed, long, plain = "{disputed}", "{long}", "{plain}"
	h, ctx := startThreeHosts(t), t.Context()
	uses := h.uses(t)
	noError(t, errorOf(h.client.Put(ctx, disputed, []byte("7"), cascade.TTL(time.Hour))))
	noError(t, errorOf(h.client.Put(ctx, long, []byte("7"), cascade.TTL(3*time.Hour))))
	noError(t, errorOf(h.client.Put(ctx, plain, []byte("7"))))
	h.third.Kill()
	noError(t, h.second.SetFaults(fault.Rules{WallOffset: 2 * time.Hour}))
	for _, node := range []*devcluster.Node{h.primary, h.second} {
		get := func(ctx context.Context, key string) error {
			return errorOf(h.client.Get(ctx, key, cascade.Local(node.ID)))
		}
		awaitUse(t, "a local Get", get, disputed, func(err error) bool { return namesClocks(err) && errors.Is(err, cascade.ErrStale) })
	}
	var all sync.WaitGroup
	for name, use := range uses {
		all.Go(func() {
			awaitUse(t, name, use, long, succeeded)
			awaitUse(t, name, use, plain, succeeded)
			awaitUse(t, name, use, disputed, func(err error) bool {
				if err == nil {
					t.Errorf("%s used the key", name)
				}
				return err == nil || namesClocks(err) && !errors.Is(err, context.DeadlineExceeded)
			})
		})
	}
	all.Wait()
	awaitUse(t, "status", func(ctx context.Context, _ string) error {
		out, _ := exec.CommandContext(ctx, devclustertest.Binary(t), "status", "--addr", h.primary.Addr).CombinedOutput()
		return errors.New(string(out))
	}, "the cluster", namesClocks)

	noError(t, h.third.Restart())
	for _, name := range slices.Sorted(maps.Keys(uses)) {
		awaitUse(t, name, uses[name], disputed, succeeded)
	}
	if item, err := h.client.Get(ctx, disputed); err != nil || string(item.Value) != "7" || item.ExpiresAt.IsZero() {
		t.Errorf("the key is now %+v: %v", item, err)
	}
}

// Both hosts are paused past the key's deadline, and only the primary's wall clock runs on.
func TestAKeyThatExpiredInAPauseIsNotShownWhileTwoClocksDisagree(t *testing.T) {
	t.Parallel()
	const life = 6 * time.Second
	h, ctx := startThreeHosts(t), t.Context()
	noError(t, h.primary.SetFaults(fault.Rules{ClockStops: true}))
	noError(t, h.second.SetFaults(fault.Rules{ClockStops: true, WallStops: true}))
	h.third.Kill()
	awaitUse(t, "a Put", func(ctx context.Context, key string) error { return errorOf(h.client.Put(ctx, key, nil)) }, "plain", succeeded)
	noError(t, errorOf(h.client.Put(ctx, "k", []byte("7"), cascade.TTL(life))))
	h.primary.Pause()
	h.second.Pause()
	time.Sleep(life + time.Second)
	h.primary.Resume()
	h.second.Resume()
	awaitUse(t, "a local Get", func(ctx context.Context, key string) (refusals error) {
		for _, node := range []*devcluster.Node{h.primary, h.second} {
			item, err := h.client.Get(ctx, key, cascade.Local(node.ID))
			if refusals = errors.Join(refusals, err); item.Exists() {
				t.Fatalf("%s shows the key %v after its deadline", node.ID, time.Since(item.ExpiresAt))
			}
		}
		return refusals
	}, "k", succeeded)
}
