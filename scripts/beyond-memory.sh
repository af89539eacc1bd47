#!/usr/bin/env bash
# Gives a server that rig.sh has started far less memory than data, and harms its one node.
# journal/figures-of-features.md describes a whole run.
set -euo pipefail

usage() {
	cat >&2 <<'TEXT'
usage: beyond-memory.sh ballast MIB    as root: take all available memory but MIB, until "release"
       beyond-memory.sh release
       beyond-memory.sh evict PID-FILE without root: drop the node's files from the page cache
                                       four times a second, until the server stops; needs vmtouch
       beyond-memory.sh watch PID-FILE print the node's data and memory each second, until the server stops
       beyond-memory.sh kill  PID-FILE kill the node, which the server then starts again
       beyond-memory.sh wipe  PID-FILE the same, and it starts on an empty folder

PID-FILE is the server's, OUT/mINDEX.pid.
TEXT
	exit 2
}

ballast_dir=/run/cascade-ballast

mebibytes() { awk -v name="$1:" '$1 == name { print int($2 / 1024) }' "$2"; }

ballast() {
	(($(mebibytes SwapTotal /proc/meminfo) == 0)) || { echo "turn swap off first, or the ballast goes there" >&2; exit 1; }
	mkdir -p $ballast_dir
	mount -t tmpfs -o size=100% ballast $ballast_dir
	fallocate -l "$(($(mebibytes MemAvailable /proc/meminfo) - $1))MiB" $ballast_dir/ballast
}

release() { umount $ballast_dir; }

# find_node sets server, node and folder.
find_node() {
	server=$(<"$1")
	node=$(pgrep -P "$server")
	folder=$(tr '\0' '\n' <"/proc/$node/cmdline" | grep -x -A 1 -- --dir | tail -n 1)
	[[ -f $folder/cascade-node ]] || { echo "$folder is not a node's folder" >&2; exit 1; }
}

evict() {
	while sleep 0.25 && [[ -d /proc/$server ]]; do vmtouch -qe "$folder" 2>/dev/null || true; done
}

watch() {
	while sleep 1 && [[ -d /proc/$server ]]; do
		node=$(pgrep -P "$server") || continue
		echo "$EPOCHSECONDS state=$(du -sm "$folder/state" | cut -f 1) process=$(mebibytes VmRSS "/proc/$node/status")" \
			"cached=$(fincore -bno RES "$folder"/{state,log}/* | awk '{ sum += $1 } END { print int(sum / 2^20) }') MiB"
	done 2>/dev/null
}

wipe() {
	kill -STOP "$node"
	rm -r "$folder"
	kill -KILL "$node"
}

case ${1:-}/$# in
ballast/2 | release/1) "$@" ;;
evict/2 | watch/2 | wipe/2) find_node "$2"; "$1" ;;
kill/2) find_node "$2"; kill -KILL "$node" ;;
*) usage ;;
esac
