package wait

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

type recorder struct {
	testing.TB
	failure string
}

func (r *recorder) Fatalf(format string, args ...any) { r.failure = fmt.Sprintf(format, args...) }

func TestAWaitEndsWithItsConditionOrItsPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		poll, r, began := Poll{Every: time.Second, For: time.Minute}, &recorder{TB: t}, time.Now()
		poll.Until(r, "3 s have passed", func() bool { return time.Since(began) >= 3*time.Second })
		if took := time.Since(began); r.failure != "" || took != 3*time.Second {
			t.Errorf("after %v: %q", took, r.failure)
		}
		poll.Until(r, "never", func() bool { return false })
		if r.failure != "waited 1m0s in vain: never" {
			t.Error(r.failure)
		}
		began = time.Now()
		poll.UntilNil(r, func() error { return fmt.Errorf("still so at %v", time.Since(began)) })
		if r.failure != "waited 1m0s in vain: still so at 1m1s" {
			t.Error(r.failure)
		}
	})
}
