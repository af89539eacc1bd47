#!/usr/bin/env bash
# Measures `cascade changes` beside a load: measure-changes.sh SHARDS WRITES READS
# It prints the lag of the lines, and the nodes' processor time with the stream and without it, in turns.
# CASCADE names the binary, PORT the first port, and NODES_ON, LOAD_ON and STREAM_ON the processors.
set -eu
dir=$(mktemp -d)
addr=127.0.0.1:$((PORT + 16))
taskset -c "$NODES_ON" "$CASCADE" dev --dir "$dir/c" --nodes 6 --shards "$1" --base-port "$PORT" --memory 2GiB >"$dir/log" 2>&1 &
dev=$!
trap 'kill $dev; wait; rm -rf "$dir"' EXIT
until grep -q ^ready "$dir/log"; do kill -0 $dev && sleep 0.2 || exit; done
taskset -c "$LOAD_ON" "$CASCADE" bench --addr "$addr" --writes "$2" --reads "$3" --warmup 1s --duration 26s >"$dir/bench" 2>&1 &
load=$!
sleep 6
python3 - "$dir/c/cluster.json" "$addr" <<'PYTHON'
import json, os, re, subprocess, sys, time

pids = [node["pid"] for node in json.load(open(sys.argv[1]))["nodes"]]

def seconds(pids):
    return sum(int(ticks) for pid in pids for ticks in open(f"/proc/{pid}/stat").read().split()[13:15]) / 100

for turn in range(2):
    before = seconds(pids)
    time.sleep(4)
    alone = (seconds(pids) - before) / 4
    command = ["taskset", "-c", os.environ["STREAM_ON"], os.environ["CASCADE"], "changes", "--addr", sys.argv[2], "--checkpoint", f"{sys.argv[1]}.{turn}"]
    stream = subprocess.Popen(["timeout", "20"] + command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
    start = time.time() + 1
    while time.time() < start:
        stream.stdout.read(1 << 20)
    child = open(f"/proc/{stream.pid}/task/{stream.pid}/children").read().split()
    began, before, own, lines, lags = time.time(), seconds(pids), seconds(child), 0, []
    while time.time() < began + 5:
        text, now = stream.stdout.read(1 << 20), time.time() * 1000
        lines += text.count(b"\n")
        lags += [now - int(date) for date in re.findall(rb'"time_ms":(\d{13}),', text)]
    took = time.time() - began
    beside, own = (seconds(pids) - before) / took, (seconds(child) - own) / took
    stream.stdout.close()
    stream.terminate()
    stream.wait()
    lags.sort()
    print(f"{lines / took:.0f} changes/s on {own:.2f} cores, lag p50 {lags[len(lags) // 2]:.0f} p99 {lags[len(lags) * 99 // 100]:.0f} ms; nodes {alone:.2f} cores, {beside:.2f} with it")
PYTHON
wait $load || tail -3 "$dir/bench"
