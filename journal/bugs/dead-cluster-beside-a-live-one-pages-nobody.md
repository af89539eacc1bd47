# With two clusters in one Prometheus, the loss of every node of one paged nobody

Status: fixed.

`CascadeNoNodes` was quiet while any node of any cluster answered. The other rules that page need the dead nodes' own series.

It now fires for each cluster that had a node in the last hour, and has none that answers. That also covers service discovery, which drops a target's `up` series in place of setting it to 0.
`CascadeArchiveBehind` and `CascadeGatewayDown` had that second gap, and now fire when the last of a cluster's archivers or gateways has vanished.

A rule cannot tell a retired cluster from a lost one. So a retired one alerts for an hour, and a vanished one stops alerting after that time.

`deploy/alerts_test.yml` shows it.
