"""Guards a counter with redis-py's Lock, from several threads, until its input ends.

It prints a line whenever all have counted further.
"""
import itertools
import select
import sys
from concurrent.futures import ThreadPoolExecutor

import redis

THREADS = 3
db = redis.Redis(port=int(sys.argv[1]))


def count(_):
    with db.lock("py-lock", timeout=60, sleep=0.002) as lock:
        seen = int(db.get("py-guarded") or 0)
        assert lock.extend(1) and lock.reacquire() and lock.owned()
        db.set("py-guarded", seen + 1)


with ThreadPoolExecutor(THREADS) as pool:
    for rounds in itertools.count(1):
        list(pool.map(count, range(THREADS)))
        assert int(db.get("py-guarded")) == rounds * THREADS
        print(rounds, flush=True)
        if select.select([sys.stdin], [], [], 0)[0]:
            break
