#!/bin/bash
# Each argument is the switches, and then flags of peers.
mkdir -p st
for v in "$@"; do
	SWITCHES=1${v%% *} STAMPS=$PWD/st ./p --cascade ./c --case writes --systems cascade --runs 1 --duration 1s --base-port 15000 ${v#* } 2>&1 |
		grep -m1 '1 shard' | sed "s/.*run 1:/$v/; s/erator_cores\|er_cores\|write_\|_ms//g"
	python3 internal/sys/stamp/stages.py st
done
