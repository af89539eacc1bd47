package cascade

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAWatchOutlastsOverloadUntilItsTimeout(t *testing.T) {
	refusals := func(code wire.Code, count int) func(route.Plan) route.Result {
		return func(route.Plan) route.Result {
			if count--; count < 0 {
				return route.Result{}
			}
			return route.Result{Err: &route.Error{Refusal: wire.Refusal{Code: code}}}
		}
	}
	if got := outlastOverload(t.Context(), route.Plan{Timeout: time.Minute}, refusals(wire.Overloaded, 3)); got.Err != nil {
		t.Errorf("three refusals ended the watch with %v", got.Err)
	}
	if got := outlastOverload(t.Context(), route.Plan{Timeout: time.Millisecond}, refusals(wire.Overloaded, 3)); got.Err == nil {
		t.Error("the watch went on past its timeout")
	}
	if got := outlastOverload(t.Context(), route.Plan{Timeout: time.Minute}, refusals(wire.Trimmed, 1)); got.Err == nil {
		t.Error("a refusal that is not for overload was repeated")
	}
}
