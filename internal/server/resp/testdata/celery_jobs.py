"""Runs jobs through a Celery worker of its own, until its input ends. It prints a line for each round.

The broker is database 3, and the results lie under one tag in database 0.
"""
import itertools
import os
import select
import subprocess
import sys

import celery
import redis

JOBS = 3
PORT = os.environ.setdefault("JOBS_PORT", sys.argv[1])
db = redis.Redis(port=int(PORT))
app = celery.Celery("celery_jobs", broker=f"redis://127.0.0.1:{PORT}/3", backend=f"redis://127.0.0.1:{PORT}/0")
app.conf.result_backend_transport_options = {"global_keyprefix": "{celery}"}


@app.task(name="count", acks_late=True)
def count(number):
    db.incr("celery-done")
    return 2 * number, "x" * 10_000  # A chord keeps each result as a member of a sorted set.


@app.task(name="total")
def total(results):
    return sum(number for number, _ in results)


def main():
    command = [sys.executable, "-m", "celery", "-q", "-A", "celery_jobs", "worker", "-c", "2"]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=sys.stderr) as worker:
        try:
            for rounds in itertools.count(1):
                chord = celery.chord(count.s(rounds + i) for i in range(JOBS))(total.s())
                assert chord.get(timeout=100) == sum(2 * (rounds + i) for i in range(JOBS))
                assert int(db.get("celery-done")) == rounds * JOBS
                assert rounds % 10 != 1 or app.control.ping(timeout=100, limit=1)
                print(rounds, flush=True)
                if select.select([sys.stdin], [], [], 0)[0]:
                    break
        finally:
            worker.terminate()


if __name__ == "__main__":
    main()
