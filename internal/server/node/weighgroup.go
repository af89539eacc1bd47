package node

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/placement"
)

// weighGroup answers wire.WeighGroup.
func (n *node) weighGroup() ([]byte, error) {
	layout, router := n.layout.Load(), n.groupRouter.open()
	group := layout.GroupOf(n.ID)
	if group == placement.NoGroup {
		return nil, errors.New("this node is in no group")
	}
	router.SetLayout(layout)
	return json.Marshal(survey.Weigh(context.Background(), router, layout.Groups[group].Nodes))
}
