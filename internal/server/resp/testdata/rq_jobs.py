"""Runs jobs through an RQ worker of its own, in database 4, until its input ends. It prints a line for each round."""
import itertools
import select
import subprocess
import sys

import redis
import rq

JOBS = 2


def echo(number):
    rq.get_current_job().connection.rpush("rq-done", number)
    return number


def main():
    url = f"redis://127.0.0.1:{sys.argv[1]}/4"
    db = redis.Redis.from_url(url)
    queue = rq.Queue(connection=db)
    command = [sys.executable, "-m", "rq.cli", "worker", "--quiet", "--url", url]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=sys.stderr) as worker:
        try:
            for rounds in itertools.count(1):
                numbers = range(rounds * JOBS, (rounds + 1) * JOBS)
                jobs = [queue.enqueue("rq_jobs.echo", number) for number in numbers]
                for number, job in zip(numbers, jobs):
                    assert job.latest_result(timeout=100).return_value == number
                    assert db.blpop("rq-done", 100) == (b"rq-done", b"%d" % number)
                print(rounds, flush=True)
                if select.select([sys.stdin], [], [], 0)[0]:
                    break
        finally:
            worker.terminate()


if __name__ == "__main__":
    main()
