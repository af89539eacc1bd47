#!/bin/bash
# Runs the slice once for each set of switches.
for x in "$@"; do
	X=$x ./cascade bench --slice --keys 50000 --warmup 2s --duration 4s $MORE 2>&1 | awk -v x=$x '/^Lag /{l=$3"/"$6} /^Writes  /{w=$3"/"$6} /^Reads/{r=$6} /^Servers/{c=$2} /^ +members/{m=$2} END{print x, "write", w, "lag", l, "read99", r, "cores", c, m}'
done
