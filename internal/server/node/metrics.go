package node

import (
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cascade-kv/cascade/internal/cluster/meter"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/server/web"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/version"
	"github.com/cascade-kv/cascade/internal/wire"
)

// collector turns a node's status into metrics. None has a label for a shard or
// a peer, so their number does not grow with the cluster.
type collector struct{ node *node }

func (c collector) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, out) }

func (c collector) Collect(out chan<- prometheus.Metric) {
	status := c.node.status()
	c.describeNode(out)
	c.countMessages(out)
	c.describeLoad(out)
	counter := func(name, help string, value uint64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("cascade_"+name, help, nil, nil), prometheus.CounterValue, float64(value))
	}
	gauge := func(name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("cascade_"+name, help, nil, nil), prometheus.GaugeValue, value)
	}
	counts := status.Counts
	counter("reads_total", "Keys and pages read from this node's copies.", counts.Reads)
	counter("reads_refused_total", "Reads that this node's copies refused.", counts.RefusedReads)
	counter("writes_total", "Keys written as a primary.", counts.Writes)
	counter("tree_received_bytes_total", "Bytes of entries and snapshots from parents and donors, duplicates too.", counts.TreeBytes)
	counter("snapshots_installed_total", "Shards replaced by a snapshot.", counts.Snapshots)
	counter("reattach_total", "Changes of parent, for each shard.", counts.Reattaches)
	counter("takeovers_total", "Shards that this node took over.", counts.Takeovers)
	counter("evictions_total", "Members that this node removed as a primary, for each shard.", counts.Evictions)
	counter("alarms_total", "Copies found to be damaged.", counts.Alarms)

	var primaries, unwritable, short, stale float64
	var oldest time.Duration
	for _, c := range c.node.homely(slices.Clone(status.Copies)) {
		if oldest = max(oldest, c.Age); !c.Serving {
			stale++
		}
		if c.Role != wire.Primary {
			continue
		}
		if primaries++; !c.Writable || c.Refusing != "" {
			unwritable++
		}
		if len(c.Config.Members) < shard.FullSet {
			short++
		}
	}
	gauge("copies", "Shards held.", float64(len(status.Copies)))
	gauge("copies_stale", "Copies that refuse reads.", stale)
	gauge("proof_age_max_seconds", "The greatest age of any copy's newest proof.", oldest.Seconds())
	gauge("clock_skew_seconds", "How far the wall clock is ahead of the other hosts', or below zero behind.", status.ClockSkew.Seconds())
	gauge("primaries", "Shards that this node leads.", primaries)
	gauge("primaries_unwritable", "Shards that this node leads, and that take no writes or only deletes.", unwritable)
	gauge("sync_sets_short", "Shards that this node leads with fewer than three members.", short)

	c.storageGauges(status.Disk, gauge)

	usable := 1.0
	if status.Boot == 0 || status.Store.Cut || status.Store.Trouble != "" || status.Store.Refusal != "" || status.Rebuilding() {
		usable = 0
	}
	gauge("control_store_usable", "0 while the node starts, cannot reach a majority of the control store, or waits for its rebuild.", usable)
	gauge("control_members_unreached", "Addresses in --control that the node cannot connect to, or whose members take no part in the store.", float64(len(status.Store.Unreached)))

	var alerts map[survey.Alert]int
	if layout := c.node.servedLayout(); layout != nil {
		alerts = survey.OwnAlerts(layout, &status)
	}
	gauge("certificate_expiring", "1 while the node's certificate has less than 30 days left.", float64(alerts[survey.CertificateExpiring]))
	gauge("other_problems", "Problems of this node that cascade status lists, and that have no alert of their own.", float64(alerts[survey.NeedsAttention]))
}

// describeNode gives the metrics that do not come from the protocol.
func (c collector) describeNode(out chan<- prometheus.Metric) {
	n, traffic, shards := c.node, new(meter.Meter), 0
	if c.node.serving.Load() {
		traffic, shards = n.reads.meter, n.layout.Load().Shards()
	}
	labels := prometheus.Labels{"node": strings.ToValidUTF8(string(n.ID), "?"), "region": strings.ToValidUTF8(string(n.Region), "?"), "version": version.Number()}
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc("cascade_node_info", "Names the node. Always 1.", nil, labels), prometheus.GaugeValue, 1)
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc("cascade_cluster_shards", "Shards in the cluster, or 0 until the node is placed.", nil, nil),
		prometheus.GaugeValue, float64(shards))
	out <- web.Histogram("read_duration_seconds", "From a read's arrival until its answer is ready, estimated from a sample.", &traffic.ReadLatency)
	out <- web.Histogram("write_duration_seconds", "From a write's arrival at its primary until it has committed.", &traffic.WriteLatency)
	out <- web.Histogram("command_duration_seconds", web.CommandsHelp, &traffic.CommandLatency)
	web.DescribeUsage(out, n.redis.Load(), n.credentials)
	failures := prometheus.NewDesc("cascade_write_failures_total", "Attempts to write that this node has answered with an error, or got one for.", []string{"kind"}, nil)
	failed, shed := traffic.WriteFailures()
	out <- prometheus.MustNewConstMetric(failures, prometheus.CounterValue, float64(failed), "failed")
	out <- prometheus.MustNewConstMetric(failures, prometheus.CounterValue, float64(shed), "shed")
}

// describeLoad shows where work waits, and what becomes of writes.
func (c collector) describeLoad(out chan<- prometheus.Metric) {
	load := &c.node.engine.load
	out <- web.Histogram("lock_wait_seconds", "How long steps of the protocol have waited for the node's lock.", &load.lockWaits)
	out <- web.Histogram("client_wait_seconds", "From the arrival of a batch of writes until its step.", &load.clientWaits)
	out <- web.Histogram("turn_wait_seconds", "How long Go clients' connections have waited for a turn, if they had to.", &load.turnWaits)
	out <- web.Histogram("log_sync_seconds", "How long each write of the log and its sync have taken.", &c.node.syncs.all)
	for cause := range stepCauses {
		out <- web.LabelledHistogram("step_duration_seconds", "How long steps have held the node's lock.", prometheus.Labels{"for": cause.String()}, &load.steps[cause])
	}
	writes := prometheus.NewDesc("cascade_write_requests_total", "Writes that were given to the protocol, came after their deadlines, or were refused with OVERLOADED.", []string{"fate"}, nil)
	out <- prometheus.MustNewConstMetric(writes, prometheus.CounterValue, float64(load.taken.Load()), "taken")
	out <- prometheus.MustNewConstMetric(writes, prometheus.CounterValue, float64(load.overdue.Load()), "overdue")
	out <- prometheus.MustNewConstMetric(writes, prometheus.CounterValue, float64(load.overloaded.Load()), "overloaded")
	limit := prometheus.NewDesc("cascade_intake_limit", "The operations a second to which a primary holds writes because its followers are late, or 0.", nil, nil)
	out <- prometheus.MustNewConstMetric(limit, prometheus.GaugeValue, float64(c.node.engine.intake.limit.Load()))
}

// countMessages shows what the other nodes make this one work on.
func (c collector) countMessages(out chan<- prometheus.Metric) {
	var heard wire.Tally
	c.node.engine.look(func(c *core.Core) { heard = c.Heard() })
	frames := prometheus.NewDesc("cascade_peer_frames_received_total", "Frames from other nodes.", nil, nil)
	out <- prometheus.MustNewConstMetric(frames, prometheus.CounterValue, float64(heard.Frames))
	messages := prometheus.NewDesc("cascade_peer_messages_received_total", "Messages in those frames.", []string{"kind"}, nil)
	for kind, count := range heard.Kinds() {
		out <- prometheus.MustNewConstMetric(messages, prometheus.CounterValue, float64(count), kind)
	}
}

func (c collector) storageGauges(disk wire.DiskStatus, gauge func(name, help string, value float64)) {
	full := 0.0
	if disk.Space != wire.Ample {
		full = 1
	}
	gauge("disk_bytes", "The size of the file system under the node's folder.", float64(disk.Bytes))
	gauge("disk_free_bytes", "What is free of it.", float64(disk.Free))
	gauge("disk_reserve_bytes", "With less than this free, the disk is full.", float64(disk.Reserve))
	if c.node.serving.Load() {
		wanted, budget := c.node.state.IndexMemory()
		gauge("index_wanted_bytes", "Memory that would hold the index and filter of every file.", float64(wanted))
		gauge("erased_until_seconds", "The Unix time before which all that was deleted has left the disk, or 0.", float64(max(c.node.purges.erasedUntil().Unix(), 0)))
		gauge("index_budget_bytes", "Memory that those may take.", float64(budget))
	}
	gauge("disk_full", "1 while the disk is full. The node's sync sets replace it, or else take only deletes.", full)
	gauge("disk_stalled_seconds", "How long the disk has been too far behind to take more, or has been overdue with a sync or a read, or 0.", disk.Behind().Seconds())
}
