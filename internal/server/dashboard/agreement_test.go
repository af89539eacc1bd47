package dashboard

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

// Each fault comes on top of those before it.
func TestStatusPageAndAlertsAgree(t *testing.T) {
	c := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 4, Controls: 3})
	for _, fault := range []struct {
		name   string
		inject func()
		alerts []survey.Alert
	}{
		{"healthy", func() {}, nil},
		{"a node is dead", c.Nodes[2].Kill, []survey.Alert{survey.NodeDown, survey.SyncSetShort}},
		{"a control member is dead", c.Controls[2].Kill, []survey.Alert{survey.ControlMemberDown, survey.NodeDown, survey.SyncSetShort}},
		{"the control store is dead", c.Controls[1].Kill, []survey.Alert{survey.ControlMemberDown, survey.ControlStoreUnusable, survey.NodeDown, survey.SyncSetShort}},
		{"no failover is possible", c.Nodes[1].Kill, []survey.Alert{
			survey.ControlMemberDown, survey.ControlStoreUnusable, survey.CopiesStale, survey.NodeDown, survey.ShardsUnwritable, survey.SyncSetShort,
		}},
	} {
		fault.inject()
		if !t.Run(fault.name, func(t *testing.T) {
			awaitAgreement(t, c, fault.alerts)
			t.Run("alerts", func(t *testing.T) { checkFiring(t, c, fault.alerts) })
		}) {
			return
		}
	}
}

// awaitAgreement waits until "cascade status" has problems with just these alerts, and the page has the same problems.
func awaitAgreement(t *testing.T, c *devcluster.Cluster, want []survey.Alert) {
	for deadline := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
		var status survey.Summary
		var page, expected Overview
		printed, err := exec.Command(devclustertest.Binary(t), "status", "--json", "--addr", c.Addr()).Output()
		_, served := fetch(t, c.Nodes[0].URL+"/api/overview")
		if err != nil || json.Unmarshal(printed, &status) != nil || json.Unmarshal(served, &page) != nil {
			t.Fatalf("%v: status gives %s, and the page %s", err, printed, served)
		}
		alerts := map[survey.Alert]bool{}
		for _, p := range status.Problems {
			alerts[p.Alert] = true
		}
		expected.addProblems(status.Problems)
		said, _ := json.Marshal(expected.Problems)
		shown, _ := json.Marshal(page.Problems)
		if slices.Equal(said, shown) && slices.Equal(slices.Sorted(maps.Keys(alerts)), want) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("want %v\nstatus says %s\nthe page says %s", want, said, shown)
		}
	}
}

// checkFiring has promtool run the real rules as if the nodes' metrics stayed as they are now.
func checkFiring(t *testing.T, c *devcluster.Cluster, want []survey.Alert) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip(err)
	}
	rules, _ := filepath.Abs("../../../deploy/alerts.yml")
	var script strings.Builder
	fmt.Fprintf(&script, "rule_files: [%q]\ntests:\n- interval: 1m\n  input_series:\n", rules)
	for _, n := range c.Nodes {
		samples := [][]string{{"", "up", "0"}}
		if n.Alive() {
			_, text := fetch(t, n.URL+"/metrics")
			samples = regexp.MustCompile(`(?m)^(cascade_\w+|up) (.*)`).FindAllStringSubmatch("up 1\n"+string(text), -1)
		}
		for _, s := range samples {
			if s[1] == "cascade_disk_bytes" {
				continue // How full this machine's disk is must not decide. deploy/alerts_test.yml covers that alert.
			}
			fmt.Fprintf(&script, "  - {series: '%s{job=\"cascade\",instance=%q}', values: '%s'}\n", s[1], n.ID, strings.Repeat(s[2]+" ", 21))
		}
	}
	script.WriteString("  promql_expr_test:\n  - expr: group by (alertname) (ALERTS{alertstate=\"firing\"})\n    eval_time: 20m\n    exp_samples:\n")
	for _, alert := range want {
		fmt.Fprintf(&script, "    - {labels: '{alertname=%q}', value: 1}\n", alert)
	}
	path := filepath.Join(t.TempDir(), "test.yml")
	if err := os.WriteFile(path, []byte(script.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.Command("promtool", "test", "rules", path).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestEveryProblemHasARule(t *testing.T) {
	rules, _ := os.ReadFile("../../../deploy/alerts.yml")
	source, _ := os.ReadFile("../../cluster/survey/alerts.go")
	alerts := regexp.MustCompile(`Alert = "(\w+)"`).FindAllSubmatch(source, -1)
	for _, alert := range alerts {
		if !strings.Contains(string(rules), "alert: "+string(alert[1])+"\n") {
			t.Errorf("no rule is named %s", alert[1])
		}
	}
	if len(alerts) == 0 {
		t.Error("found no alerts")
	}
}
