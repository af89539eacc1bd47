package survey

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func (s *Survey) examineCertificate(f *findings, node shard.NodeID) {
	if status := s.Status[node]; status != nil && !status.Expiring.IsZero() {
		f.add(finding{Warning, CertificateExpiring, "its certificate expires on " + status.Expiring.UTC().Format(time.DateOnly),
			`Run "cascade cert renew", and copy the new files to the nodes and the control members. They need no restart.`}, node)
	}
}
