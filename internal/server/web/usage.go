package web

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/server/resp"
)

// DescribeUsage exports what a server's clients do, by command and by token. redis is nil if it has no such port yet.
// A series starts with its first use, since thousands of servers are scraped.
func DescribeUsage(out chan<- prometheus.Metric, redis *resp.Server, credentials *auth.Credentials) {
	counter := func(name, help, label string) func(string, uint64) {
		desc := prometheus.NewDesc("cascade_"+name, help, []string{label}, nil)
		return func(value string, count uint64) {
			if count > 0 {
				out <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(count), value)
			}
		}
	}
	if redis != nil {
		calls := counter("commands_total", "Redis commands that have come.", "command")
		rejected := counter("commands_rejected_total", "Those that were rejected for their words, the token's rights or a limit.", "command")
		for _, c := range redis.CommandStats() {
			calls(c.Name, c.Calls)
			rejected(c.Name, c.Rejected)
		}
		refused := counter("refused_commands_total", "Redis commands that were refused for what Cascade lacks.", "command")
		for name, count := range redis.Refused() {
			refused(name, count)
		}
	}
	requests := counter("token_requests_total", "Redis commands, and requests of Go clients.", "token")
	writes := counter("token_writes_total", "Keys that a token has asked to write, within its limit.", "token")
	limited := counter("token_writes_limited_total", "Keys whose writes were refused for the token's limit.", "token")
	denied := counter("token_denials_total", "Requests that got NOPERM.", "token")
	for _, u := range credentials.Usage() {
		requests(u.Token, u.Requests)
		writes(u.Token, u.Writes)
		limited(u.Token, u.Limited)
		denied(u.Token, u.Denied)
	}
}
