"""Uses django-redis in database 1 until its input ends. It prints a line after each round."""
import itertools
import select
import sys
from concurrent.futures import ThreadPoolExecutor

from django.conf import settings
from django.core.cache import cache

settings.configure(CACHES={"default": {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": f"redis://127.0.0.1:{sys.argv[1]}/1"}})
many = {f"item-{i}": [i] for i in range(20)}

with ThreadPoolExecutor(4) as pool:
    for rounds in itertools.count(1):
        cache.set("count", 0)
        list(pool.map(lambda _: cache.incr("count"), range(12)))
        assert cache.get("count") == 12
        cache.set_many(many)
        assert cache.get_many(many) == many and sorted(cache.keys("item-*")) == sorted(many)
        with cache.lock("lock", timeout=60):
            assert cache.delete_pattern("item-1*") == 11
        assert cache.touch("item-2", 900) and cache.ttl("item-2") > 300
        cache.clear()
        assert cache.keys("*") == []
        print(rounds, flush=True)
        if select.select([sys.stdin], [], [], 0)[0]:
            break
