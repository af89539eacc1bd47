package route

import (
	"testing"
	"time"
)

func TestASlowQueryIsNotRepeatedOnEveryCopy(t *testing.T) {
	r := New(newFakeCluster(t).layout.Load(), Options{Region: "near"})
	defer r.Close()
	r.mu.Lock()
	defer r.unlock()
	c := &call{began: r.now(), query: true}
	r.reader(r.groups[0], c.began)
	soon := c.began.Add(time.Second)
	for range maxBusyCopies {
		c.attempts = append(c.attempts, attempt{peer: &peer{conn: &connection{heardAt: soon}}, stage: sent})
	}
	if r.nextInPass(c, soon) != nil {
		t.Error("it went on from nodes that are at work")
	}
	if r.nextInPass(c, soon.Add(longQuery)) == nil {
		t.Error("it waits for them for ever")
	}
	if c.attempts[0].peer.conn.heardAt = c.began; r.nextInPass(c, soon) == nil {
		t.Error("it waits for a silent node")
	}
}
