package resp

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Release 6e8a7280 took that name for a silent channel, and its tokens have no terms.
func TestAnOldTokenMayStillNameTheChannelOfExpiries(t *testing.T) {
	bug := knownbug.Always(t, "old-token-cannot-name-the-expiry-channel", "NOPERM")
	c := new(conn)
	c.login.rights = auth.ReadWrite.Rights()
	if bad := c.mayListen([]shard.Channel{{Name: "news"}, shard.AllExpiries}); bad != nil {
		bug.Errorf("the whole SUBSCRIBE gets %v: %s", bad.Code, bad.Reason)
	}
}
