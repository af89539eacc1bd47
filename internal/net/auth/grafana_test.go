//go:build compat

package auth_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/wait"
	"github.com/cascade-kv/cascade/internal/net/auth"
)

// startPrometheus scrapes the services as docs/security.md says, and returns its address.
func startPrometheus(t *testing.T, s services) string {
	dir, addr, folder := t.TempDir(), devclustertest.FreeAddr(t), s.Master.Client("read-only")
	job := func(name string, targets ...string) map[string]any {
		return map[string]any{
			"job_name": name, "scheme": "https", "static_configs": []any{map[string]any{"targets": targets}},
			"authorization": map[string]string{"credentials_file": filepath.Join(folder, auth.TokenFile)},
			"tls_config":    map[string]string{"ca_file": filepath.Join(folder, auth.TrustFile)},
		}
	}
	var nodes []string
	for _, node := range s.Nodes {
		nodes = append(nodes, node.HTTP)
	}
	config, err := json.Marshal(map[string]any{ // JSON is YAML.
		"global":         map[string]string{"scrape_interval": "1s"},
		"scrape_configs": []any{job("cascade", nodes...), job("cascade-gateway", s.Gateways[0].HTTP)},
	})
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "config.yml"), config, 0o600))
	server := exec.CommandContext(t.Context(), "prometheus", "--config.file", filepath.Join(dir, "config.yml"), "--storage.tsdb.path", dir, "--web.listen-address", addr)
	must(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	return addr
}

// evaluate fails unless a query gives some number.
func evaluate(t *testing.T, addr, query string) error {
	_, body, err := fetch(t, nil, http.MethodGet, "http://"+addr+"/api/v1/query?query="+url.QueryEscape(strings.ReplaceAll(query, "$__rate_interval", "1m")))
	if err == nil && (!strings.Contains(body, `"value":[`) || strings.Contains(body, "NaN")) {
		return fmt.Errorf("%s gives %s", query, body)
	}
	return err
}

func TestPrometheusAnswersEveryQueryOfTheGrafanaDashboard(t *testing.T) {
	s, ctx := startServices(t), t.Context()
	addr := startPrometheus(t, s)
	text, err := os.ReadFile("../../../deploy/grafana.json")
	must(t, err)
	var board struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must(t, json.Unmarshal(text, &board))
	atNode, atGateway, slow := s.redis(t, s.Nodes[3].RESP, "prefix"), s.redis(t, s.Gateways[0].RESP, "prefix"), dial(t, s.Cluster, s.Master.Client("slow"))
	queries := []string{`cascade_commands_rejected_total{command="get"} > 0`, `cascade_token_denials_total{token="prefix",job="cascade-gateway"} > 0`}
	for _, panel := range board.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, target.Expr)
		}
	}
	wait.Poll{Every: 200 * time.Millisecond, For: 2 * time.Minute}.UntilNil(t, func() error {
		for _, words := range [][]string{{"SET", ownKey, "1"}, {"GET", ownKey}, {"GET", otherKey}, {"SORT", ownKey}} {
			atNode.Do(ctx, anyOf(words...)...)
			atGateway.Do(ctx, anyOf(words...)...)
		}
		for range 25 {
			slow.BatchAsync(func(cascade.Written, error) {}, cascade.PutOp(ownKey, nil))
		}
		for ; len(queries) > 0; queries = queries[1:] {
			if err := evaluate(t, addr, queries[0]); err != nil {
				return err
			}
		}
		return nil
	})
}
