"""Counts upward in many keys through redis-py's cluster client, and prints a line for each pass."""
import itertools
import logging
import sys

from redis.cluster import ClusterNode, RedisCluster
from redis.exceptions import RedisClusterException, RedisError

logging.disable()  # Some versions log each redirection with a stack trace.
ports, name, mode = sys.argv[1:]
options = {"read_from_replicas": True} if mode == "replicas" else {}
cluster = RedisCluster(startup_nodes=[ClusterNode("127.0.0.1", int(port)) for port in ports.split(",")], **options)

for count in itertools.count(1):
    try:
        for key in (f"{name}:{i}" for i in range(32)):
            cluster.set(key, count)
            got = cluster.get(key)
            assert got == str(count).encode(), f"{key} is {got} after a write of {count}"
        print("ok", flush=True)
    except (RedisError, RedisClusterException) as error:
        print("failed", repr(error), flush=True)
