<?php
// Checks that the cluster client of phpredis throws for a key whose shard is down. It returns false for an absent key.
[, $addr, $key] = $argv;
$cluster = new RedisCluster(null, [$addr], 20, 20);
foreach ([["get", $key], ["exists", $key], ["mget", [$key]], ["set", $key, "v", ["nx"]]] as $call) {
    try {
        $got = $cluster->{$call[0]}(...array_slice($call, 1));
        exit(print("$call[0] gave " . json_encode($got) . "\n"));
    } catch (RedisClusterException $e) {
        str_contains($e->getMessage(), "CLUSTERDOWN") or throw $e;
    }
}
