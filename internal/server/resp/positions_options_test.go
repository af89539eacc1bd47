package resp

import (
	"bytes"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestNoOptionOfAReadCancelsAnother(t *testing.T) {
	c := conn{view: view{maxAge: shard.MaxAge}}
	o, bad := c.parseReadOptions(bytes.Fields([]byte("AFTER 99 MAXAGE 10 AFTER 1 MAXAGE 500")), nil)
	if bad != nil || o.after != 99 || o.maxAge != 10*time.Millisecond {
		t.Errorf("the options are %+v, with the error %v", o, bad)
	}
}
