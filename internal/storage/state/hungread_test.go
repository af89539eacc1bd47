package state

import (
	"testing"
	"time"
)

func TestOneReadThatHangsIsNoticedWhileOthersEnd(t *testing.T) {
	var r deviceReads
	hung := r.begin()
	later := func(d time.Duration) time.Duration {
		r.end(r.begin())
		r.endedAt = hung.Add(d)
		return r.waited(hung.Add(d))
	}
	if waited := later(time.Second); waited != 0 {
		t.Errorf("a busy device counts as hung for %v", waited)
	}
	if waited := later(loneHangAfter); waited != loneHangAfter {
		t.Errorf("the read counts as hung for %v", waited)
	}
	r.end(hung)
	if waited := later(time.Minute); waited != 0 {
		t.Errorf("after its end, it counts as hung for %v", waited)
	}
}
