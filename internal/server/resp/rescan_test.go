package resp

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestAScanRepeatsNoMemberWhenAStoreMakesItsSetSmall(t *testing.T) {
	c := dial(t, devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1}).Nodes[0].RESP)
	var members []string
	for i := range 400 {
		members = append(members, fmt.Sprint("member-", i))
	}
	c.play(fmt.Sprintf("SADD s %s => :400\nSADD kept %s => :20", strings.Join(members, " "), strings.Join(members[:20], " ")))
	first := c.do("SSCAN s 0 COUNT 200")
	c.play("SINTERSTORE s s kept => :20")
	pages := first + c.do("SSCAN s %s COUNT 400", strings.Split(first, "'")[1])
	for _, member := range members[:20] {
		if n := strings.Count(pages, "'"+member+"'"); n != 1 {
			t.Errorf("%s came %d times", member, n)
		}
	}
}
