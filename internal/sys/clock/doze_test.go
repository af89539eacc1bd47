package clock

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestADozeEndsAtAStirOrWhenItsTimeIsUp(t *testing.T) {
	began := Now()
	if err := Doze(t.Context(), time.Millisecond, 20*time.Millisecond); err != nil || Now().Sub(began) < time.Millisecond {
		t.Errorf("a doze that nobody stirred ended after %v with %v", Now().Sub(began), err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	due, early := make(chan error), make(chan error)
	go func() { due <- Doze(ctx, 0, time.Hour) }()
	go func() { early <- Doze(ctx, time.Hour, time.Hour) }()
	for woken := false; !woken; {
		Stir(Now())
		select {
		case err := <-due:
			if woken = true; err != nil {
				t.Error(err)
			}
		case <-time.After(time.Millisecond):
		}
	}
	cancel()
	if err := <-early; !errors.Is(err, context.Canceled) {
		t.Errorf("a doze ended before its least time, with %v", err)
	}
}
