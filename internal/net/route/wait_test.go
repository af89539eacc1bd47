package route

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAnAnswerThatIsNotKeptIsNotReturned(t *testing.T) {
	t.Parallel()
	r := newFakeCluster(t).dial(t, Options{})
	for _, keeps := range []bool{false, true} {
		shown := 0
		result := r.Do(t.Context(), get("k"), Plan{Keeps: func(answer *wire.Response) bool {
			shown = len(answer.Rows)
			return keeps
		}})
		returned := result.Err == nil && len(result.Response.Rows) == 1
		if shown != 1 || returned != keeps || !keeps && result.Err != ErrUnkept {
			t.Errorf("Keeps saw %d rows and reported %v, and Do gave %+v", shown, keeps, result)
		}
	}
}
