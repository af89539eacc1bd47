package control

import (
	"context"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Reads that skip Raft meet the moment most often.
func TestAMemberStopsWhileItIsRead(t *testing.T) {
	t.Parallel()
	for range 3 {
		_, c, stop := placed(t, 1)
		read := txn{then: []clientv3.Op{clientv3.OpGet(clusterKey, clientv3.WithSerializable())}}
		var readers []func()
		for range 8 {
			readers = append(readers, background(t, func(ctx context.Context) {
				for err := error(nil); err == nil; {
					_, err = c.pool.commit(ctx, read)
				}
			}))
		}
		readAll(t, c, 1)
		stop()
		for _, end := range readers {
			end()
		}
	}
}
