#!/bin/bash
# Each argument is the switches, then a variable, and then flags of peers.
for v in "$@"; do
	read -r switches variable flags <<<"$v"
	env SWITCHES=1$switches ${variable:-A=} ./p --cascade ./c --case writes --systems cascade --runs 1 --duration 1s --base-port 15000 $flags 2>&1 |
		grep ' run 1' | sed "s/.*run 1:/$switches $variable/; s/erator_cores\|er_cores\|write_\|_ms//g"
done
