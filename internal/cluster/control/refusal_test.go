package control

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"

	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

// watchRefusal returns a wait for a refusal that has some words, or with "" for none.
func watchRefusal(t *testing.T, c *Client) (await func(words string)) {
	background(t, func(ctx context.Context) { c.WatchRefusal(ctx, func() int { return 3 }) })
	return func(words string) {
		t.Helper()
		eventually(t, func() error {
			if got := c.Refusal(); !strings.Contains(got, words) || (got == "") != (words == "") {
				return fmt.Errorf("the refusal is %q, and should have %q", got, words)
			}
			return nil
		})
	}
}

func TestNodesLearnThatTheStoreIsFull(t *testing.T) {
	t.Parallel()
	c, plan := smallOutside(t)
	await := watchRefusal(t, c)
	fill(t, c)
	await("out of space")
	plan()
	await("")
}

func TestNodesLearnThatMembersCannotCallTheRoll(t *testing.T) {
	t.Parallel()
	s := planTrio(t)
	var addrs []string
	var sound []func(*embed.Config)
	for i, m := range s.members {
		closed := devclustertest.FreeAddr(t)
		addrs, sound = append(addrs, m.Listen), append(sound, m.adjust)
		s.members[i].adjust = func(config *embed.Config) {
			m.adjust(config)
			config.AdvertiseClientUrls = []url.URL{{Scheme: "http", Host: closed}}
		}
	}
	s.start(0, 1, 2)
	await := watchRefusal(t, dial(t, Options{Endpoints: addrs}))
	await("--listen")
	s.awaitLog(0, "refuses every change")

	s.stop(1)
	s.members[1].adjust = sound[1]
	s.start(1)
	await("")
}
